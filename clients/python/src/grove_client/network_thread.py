"""Runs a sender's connections in the background, so that relays hear from it while its program sleeps."""
import contextlib
import selectors
import socket
import threading
import time
from typing import Callable, Optional

from .errors import GroveError
from .uplink import Uplink

BACKLOG_TICK_S, BUSY_TICK_S, IDLE_TICK_S = 0.005, 0.02, 0.1
REST_PER_WORK, MAX_REST_S = 8, 0.02


class NetworkThread:
    def __init__(self) -> None:
        self.changed = threading.Condition()  # Guards the uplinks and their sources.
        self.selector = selectors.DefaultSelector()
        self.uplinks: list[Uplink] = []
        self._alarm, self._bell = socket.socketpair()
        self._bell.setblocking(False)
        self.selector.register(self._alarm, selectors.EVENT_READ)
        self._is_rung = False
        self.is_stopped = False
        self._failure: Optional[Exception] = None
        self._thread = threading.Thread(target=self._run, name="grove-sender", daemon=True)

    @property
    def is_closed(self) -> bool:
        """Stopped on purpose."""
        return self.is_stopped and self._failure is None

    def start(self) -> None:
        self._thread.start()

    def wake(self) -> None:
        if not self._is_rung:
            self._is_rung = True
            with contextlib.suppress(OSError):  # A dial may finish after the close.
                self._bell.send(b"!")

    def check_running(self) -> None:
        if self.is_stopped:
            raise GroveError("the sender is closed") from self._failure

    def wait(self, is_done: Callable[[], bool], timeout_s: Optional[float]) -> bool:
        with self.changed:
            self.changed.wait_for(lambda: is_done() or self.is_stopped, timeout_s)
            if is_done():
                return True
            self.check_running()
            return False

    def stop(self) -> None:
        with self.changed:
            self.is_stopped = True
            self.changed.notify_all()
        self.wake()
        if self._thread.is_alive():
            self._thread.join()
        for uplink in self.uplinks:
            uplink.close()
        self.selector.close()
        self._alarm.close()
        self._bell.close()

    def _run(self) -> None:
        tick_s = 0.0
        try:
            while not self.is_stopped:
                self.selector.select(tick_s)
                with self.changed:
                    started_s = time.monotonic()
                    tick_s = self._turn()
                    self.changed.notify_all()
                # Rounds gather meanwhile, so a busy sender puts many in each frame.
                rest_s = min(MAX_REST_S, REST_PER_WORK * (time.monotonic() - started_s))
                time.sleep(rest_s)
                tick_s = max(0, tick_s - rest_s)
        except Exception as failure:  # Whoever waits must hear of it, or would wait for ever.
            with self.changed:
                self._failure, self.is_stopped = failure, True
                self.changed.notify_all()

    def _turn(self) -> float:
        # Polled again, since getting the lock may have taken long enough to make a peer look silent.
        for key, _ in self.selector.select(0):
            if key.data:
                key.data.is_signalled = True
            else:
                self._alarm.recv(4096)
                self._is_rung = False
        now_s = time.monotonic()
        for uplink in self.uplinks:
            uplink.advance(now_s)
        if any(uplink.has_backlog for uplink in self.uplinks):
            return BACKLOG_TICK_S
        return BUSY_TICK_S if any(uplink.source.expects_an_answer for uplink in self.uplinks) else IDLE_TICK_S
