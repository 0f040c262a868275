"""A gateway's two hosts, either of which takes writes."""
from contextlib import ExitStack
from dataclasses import dataclass

from gateway_harness import HTTP, Gateway
from harness import Cluster, wait_until
from site_steps import final_rows, present


@dataclass
class Pair:
    site: Cluster
    primary: Gateway
    backup: Gateway

    def counted(self, sensor: str = "x") -> list[float]:
        rows = final_rows(self.site, 0, present(self.site) + 1)
        return [row["mean"] for row in rows if row["group"]["id"] == sensor]


def host(cleanup: ExitStack, site: Cluster, name: str) -> Gateway:
    return Gateway(cleanup, site, *HTTP, "--lateness", 1, "--spool", site.dir.parent / name, name=name,
                   segment="s")


def await_ready(gateway: Gateway) -> None:
    wait_until(lambda: gateway.request("/ready")[0] == 200, "the host to take writes")
