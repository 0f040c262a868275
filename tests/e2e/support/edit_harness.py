"""A gateway that has a directory of its own, as on a real machine."""
import shutil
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


def install(site: Cluster) -> None:
    """Gives the remote gateway the files of its bundle that an edit changes."""
    own = site.dir.with_name("own")
    for name in ("segments/bus1/settings.json", "campus.numbered"):
        shutil.copyfile(site.dir / name, own / "new")
        (own / "new").replace(own / name)


def acknowledge(gateway: Gateway, sensor: str) -> None:
    wait_until(lambda: gateway.write(f"{sensor} value=1 {now_ms()}") == 204, "an acknowledgment")
