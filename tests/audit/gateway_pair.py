"""The two hosts of a gateway, one of which stands by, and their broker."""
import json
import signal
import threading
from contextlib import ExitStack
from http.client import HTTPConnection
from pathlib import Path
from typing import Callable, Optional

from broker import Broker, Tap
from campus_model import demand
from lab_commands import (NO_ANSWER, PATIENCE_S, Lab, Process, Spawn, free_port, gateway_flags, launch,
                          wait_for, whole_lines)

Listener = Callable[[int, str, str], None]  # Takes a verdict's round, sensor and text.


class GatewayPair:
    def __init__(self, lab: Lab, segments: list[int], lateness_s: float,
                 arguments: Callable[[list[str]], list[object]], now: Callable[[], float],
                 hear: Listener, spawn: Spawn, cleanup: ExitStack) -> None:
        self.lab = lab
        self.segments = segments
        self.names = [lab.campus.segments[one]["name"] for one in segments]
        self.name = f"gateway-{self.names[0]}"
        self.folder = lab.folder / self.name
        self.folder.mkdir()
        self.lateness_s = lateness_s
        self.arguments = arguments(self.names)
        self.hear = hear
        self.spawn = spawn
        self.cleanup = cleanup
        self.broker = Broker(self.folder, spawn, cleanup)
        self.tap = Tap(self.broker, now)
        self.ports = [free_port(), free_port()]
        self.processes: dict[int, Process] = {}
        self.log_starts: dict[int, int] = {}  # Where the running process began to write.
        self.listeners: dict[int, threading.Thread] = {}
        self.stopped: set[Process] = set()  # Those that are meant to end.
        self.start(0)
        wait_for(self.active, self.name)
        self.start(1)
        self.await_two_copies()

    def spool(self, twin: int) -> Path:
        return self.folder / f"spool-{twin}"

    def start(self, twin: int) -> None:
        command = self.lab.command("gateway", *self.arguments, "--lateness", self.lateness_s,
                                   "--verdicts", "all", "--spool", self.spool(twin),
                                   "--influx", self.ports[twin], "--mqtt", self.tap.url)
        log = self.folder / f"{twin}.log"
        self.log_starts[twin] = log.stat().st_size if log.exists() else 0
        self.processes[twin] = launch(self.cleanup, log, *command)
        self.cleanup.callback(self.stopped.add, self.processes[twin])
        self.listeners[twin] = self.spawn(self.listen, self.processes[twin])

    def listen(self, process: Process) -> None:
        for line in map(json.loads, whole_lines(process)):
            self.hear(line["round"], line["sensor"], line["verdict"])
        demand(process in self.stopped, f"{self.name} ended by itself with {process.wait()}")

    def active(self) -> list[int]:
        """The one that has every lease and the broker, if any."""
        return [twin for twin, port in enumerate(self.ports)
                if gateway_flags(port, "attached", "broker_connected")]

    def is_second_copy(self, twin: int) -> bool:
        """Only the log tells it from a spare that is about to replace a lost copy."""
        said = (self.folder / f"{twin}.log").read_bytes()[self.log_starts[twin]:]
        return said.rpartition(b"standing by")[2].startswith(b", as the second copy") and gateway_flags(
            self.ports[twin], "standby")

    def has_two_copies(self) -> bool:
        return any(self.is_second_copy(1 - twin) for twin in self.active()) and all(
            gateway_flags(port, "copies", value=2) for port in self.ports)

    def await_two_copies(self) -> None:
        wait_for(self.has_two_copies, f"{self.name} to have two copies")

    def restart(self, twin: int, by: signal.Signals, meanwhile: Callable[[], object]) -> None:
        process = self.processes[twin]
        self.stopped.add(process)
        process.send_signal(by)
        code = process.wait(PATIENCE_S)
        demand(code == (-by if by == signal.SIGKILL else 0), f"{self.name} exited with {code} at {by.name}")
        self.listeners[twin].join()
        meanwhile()
        self.start(twin)


class Writer:
    """A line-protocol client that turns to the other gateway whenever it gets no answer, or a 503."""

    def __init__(self, ports: list[int]) -> None:
        self.connections = [HTTPConnection("127.0.0.1", port, timeout=3) for port in ports]

    def write(self, lines: str) -> Optional[int]:
        """The status, or None if the lines may have been taken without one."""
        connection = self.connections[0]
        status: Optional[int] = None
        try:
            connection.request("POST", "/write?precision=us", lines.encode())
            answer = connection.getresponse()
            status = answer.status
            answer.read()
        except NO_ANSWER as error:
            connection.close()
            status = 503 if isinstance(error, ConnectionRefusedError) else status
        demand(status in (204, 400, 503, None), f"a gateway answered {status}")
        if status in (503, None):
            self.connections.reverse()
        return status
