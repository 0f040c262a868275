"""The two copies of a gateway's journal, and damage to them."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import HTTP, Gateway, free_port
from harness import Cluster, wait_until
from site_steps import campus_of, end, final_rows, present, put

SECOND_COPY = "standing by, as the second copy"
NAMES = [f"n{index}" for index in range(60)]


def host(cleanup: ExitStack, site: Cluster, name: str) -> Gateway:
    return Gateway(cleanup, site, *HTTP, "--lateness", 2, "--spool", site.dir.with_name(name),
                   "--copy-address", f"127.0.0.1:{free_port()}", name=name, segment="s")


def pair(cleanup: ExitStack, clusters: Clusters) -> tuple[Cluster, Gateway, Gateway]:
    site = clusters.up(campus_of({"s": NAMES}), "--replicas", 1)
    first = host(cleanup, site, "first").ready()
    second = host(cleanup, site, "second")
    second.logged(SECOND_COPY)
    first.logged("with a second copy")
    return site, first, second


def leave_alone(first: Gateway, second: Gateway) -> None:
    end(second)
    first.logged(r"(?s)with a second copy.*\] serving\n")


def final_count(site: Cluster) -> int:
    return sum(row["count"] for row in final_rows(site, 0, present(site) + 1))


def flip_bit(file: Path, share: float) -> None:
    content = bytearray(file.read_bytes())
    content[int(len(content) * share)] ^= 4
    file.write_bytes(content)


def lose_bytes(site: Cluster, hosts: dict[str, Gateway]) -> None:
    """In the record of a reading in the middle."""
    file = max(site.dir.with_name("first").glob("journal/*.records"))
    site.fault("kill", "r-s")
    offset = 0
    for name in NAMES:
        put(hosts["first"], **{name: 1})
        if name == "n30":
            offset = file.stat().st_size - 2
    for gateway in hosts.values():
        gateway.crash()
    for name in hosts:
        copy = site.dir.with_name(name) / "journal" / file.name
        flip_bit(copy, (offset + 0.5) / copy.stat().st_size)
    site.fault("start", "r-s")


def await_list(site: Cluster, name: str) -> None:
    file = site.dir.with_name(name) / "undelivered.csv"
    rows = {f"{sensor},1.00" for sensor in NAMES[31:]}
    wait_until(lambda: file.exists() and rows <= {",".join(line.split(",")[1:3])
                                                  for line in file.read_text().splitlines()}, "the list")
