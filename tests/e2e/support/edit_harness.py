"""A gateway that has a directory of its own, as on a real machine."""
import json
import shutil
import socket
from contextlib import ExitStack
from dataclasses import replace

from gateway_harness import HTTP, QUICK, Gateway, now_ms
from harness import Cluster, Json, small_campus, wait_until


def one_segment(relay: str) -> Json:
    campus = small_campus(floors=2)
    campus["segments"] = [{**campus["segments"][0], "relays": [relay]}]
    return campus


def remote_gateway(cleanup: ExitStack, site: Cluster, segment: str = "bus1") -> Gateway:
    own = replace(site, dir=site.dir.with_name("own"))
    shutil.copytree(site.dir, own.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    return Gateway(cleanup, own, *HTTP, *QUICK, segment=segment).ready()


def without_api(cleanup: ExitStack, site: Cluster, is_silent: bool = False) -> Cluster:
    """A copy of the directory in which the API's port refuses connections, or never answers them."""
    walled = replace(site, dir=site.dir.with_name("walled"))
    shutil.copytree(site.dir, walled.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    closed = cleanup.enter_context(socket.socket())
    closed.bind(("127.0.0.1", 0))
    if is_silent:
        closed.listen()
    deployment = json.loads((site.dir / "deployment.json").read_text())
    deployment["api"][0]["port"] = closed.getsockname()[1]
    (walled.dir / "deployment.json").write_text(json.dumps(deployment))
    return walled


def install(site: Cluster) -> None:
    """Gives the remote gateway the files of its bundle that an edit changes."""
    own = site.dir.with_name("own")
    for name in ("segments/bus1/settings.json", "campus.numbered"):
        shutil.copyfile(site.dir / name, own / "new")
        (own / "new").replace(own / name)


def acknowledge(gateway: Gateway, sensor: str) -> None:
    wait_until(lambda: gateway.write(f"{sensor} value=1 {now_ms()}") == 204, "an acknowledgment")
