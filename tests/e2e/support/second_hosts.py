"""A further host of a gateway, with options of its own."""
from contextlib import ExitStack

from gateway_harness import HTTP, QUICK, Gateway, now_ms
from harness import Cluster

SECOND_COPY = "as the second copy"


def host(cleanup: ExitStack, site: Cluster, name: str, segment: str, *options: object) -> Gateway:
    return Gateway(cleanup, site, *HTTP, *QUICK, "--spool", site.dir.parent / name, *options, name=name,
                   segment=segment)


def takes(gateway: Gateway, sensor: str) -> bool:
    return gateway.write(f"{sensor} value=1 {now_ms()}") == 204
