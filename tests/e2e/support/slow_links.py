"""Links that carry little, and the rate that they allow."""
import json
import queue
import socket
import threading
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from harness import Json, grove
from site_steps import pause

MIN_SHARE_OF_BOUND = 0.8


def bound_rounds_per_s(campus: Json, folder: Path) -> float:
    path = folder / "planned.json"
    path.write_text(json.dumps(campus))
    return float(json.loads(grove("plan", path, "--json").stdout)["bound"])


@dataclass
class Uplink:
    """Proxies on loopback, which pass everything on `delay_s` later."""
    cleanup: ExitStack
    delay_s: float = 0

    def carry(self, settings: Path) -> None:
        """Gives each address in this file a proxy."""
        settings.write_text(json.dumps(json.loads(settings.read_text(), object_hook=self.divert)))

    def divert(self, fields: Json) -> Json:
        if not fields.get("port"):
            return fields
        listener = self.cleanup.enter_context(socket.create_server((fields["host"], 0)))
        self.cleanup.callback(listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self.serve, args=(listener, fields), daemon=True).start()
        return {**fields, "port": listener.getsockname()[1]}

    def serve(self, listener: socket.socket, target: Json) -> None:
        with suppress(OSError), ExitStack() as connections:
            while True:
                near = connections.enter_context(listener.accept()[0])
                far = connections.enter_context(socket.create_connection((target["host"], target["port"])))
                for ends in (near, far), (far, near):
                    threading.Thread(target=self.forward, args=ends, daemon=True).start()

    def forward(self, source: socket.socket, sink: socket.socket) -> None:
        in_transit: "queue.Queue[tuple[float, bytes]]" = queue.Queue()

        def deliver() -> None:
            with suppress(OSError):
                while (item := in_transit.get())[1]:
                    pause(max(0, item[0] - time.monotonic()))
                    sink.sendall(item[1])
                sink.shutdown(socket.SHUT_WR)

        threading.Thread(target=deliver, daemon=True).start()
        with suppress(OSError):
            while data := source.recv(1 << 16):
                in_transit.put((time.monotonic() + self.delay_s, data))
        in_transit.put((0, b""))
