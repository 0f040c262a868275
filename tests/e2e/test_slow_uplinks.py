"""Gateways whose uplink is slow."""
import json
import queue
import socket
import threading
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from conftest import Clusters
from gateway_harness import readable
from harness import Json, wait_until
from site_steps import apply, await_round, campus_of, pause, put
from test_gateway_ownership import serving
from test_gateway_restores import copy_of
from test_known_issues_hosts import host
from test_tenants_through_edits import bearer, totals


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


def test_a_gateway_that_lags_an_edit_counts_nothing_for_the_former_tenant(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    def let_to(tenant: str) -> Json:
        campus = campus_of({"s": ["x"]}, group_by=["tenant"])
        campus["segments"][0]["tags"] = {"tenant": tenant}
        return campus

    site = clusters.up(let_to("acme"), "--replicas", 1)
    acme = bearer(site, "acme")
    remote, uplink = copy_of(site, tmp_path / "remote"), Uplink(cleanup)
    uplink.carry(remote.dir / "deployment.json")
    gateway = serving(host(cleanup, remote, "gateway", "s"))
    uplink.delay_s = 10
    apply(site, let_to("beta"))
    await_round(site, 30)
    put(gateway, x=11)
    wait_until(lambda: readable(site), "the reading")
    assert sum(total for _, _, total in totals(site, acme)) == 0
