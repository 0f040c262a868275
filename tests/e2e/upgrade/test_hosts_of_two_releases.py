"""A gateway whose hosts are upgraded one at a time. $GROVE_0_8 names the program of release 0.8.0."""
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import GROVE, wait_until
from site_steps import campus_of, end, final_rows, pause, present

pytestmark = pytest.mark.skipif("GROVE_0_8" not in os.environ, reason="needs the program of 0.8.0")
NAMES = [f"n{index}" for index in range(40)]


@pytest.mark.parametrize("order, options", [((0, 1), HTTP), ((1, 0), HTTP), ((0, 1), ["--reserve"]),
                                            ((1, 0), ["--reserve"])])
def test_a_gateway_takes_readings_between_the_upgrades_of_its_hosts(
        cleanup: ExitStack, clusters: Clusters, monkeypatch: pytest.MonkeyPatch, order: tuple[int, int],
        options: list[str]) -> None:
    def host(name: str, *more: object) -> Gateway:
        return Gateway(cleanup, site, *more, "--lateness", 15, "--spool", site.dir.with_name(name), name=name)

    def write_to_each() -> None:
        for gateway in hosts[:1] if "--reserve" in options else hosts:
            line = f"{NAMES[len(written)]} value=1 {now_ms()}"
            wait_until(lambda: gateway.write(line) == 204, line, 15)
            written.append(line.split()[0])

    written: list[str] = []
    with monkeypatch.context() as earlier:
        for module in "harness", "gateway_harness":
            earlier.setattr(f"{module}.GROVE", Path(os.environ["GROVE_0_8"]))
        site = clusters.up(campus_of({"bus1": NAMES}), "--replicas", 1)
        hosts = [host("first", *HTTP).ready(), host("second", *options)]
        hosts[1].logged("as the second copy")
        write_to_each()
        site.down()
    site.up()
    for index in order:
        end(hosts[index])
        hosts[index].command[0] = GROVE
        hosts[index].start()
        # After 20 s without the collector, a primary would give way to a host that has it.
        for _ in range(8 if index == order[0] else 1):
            write_to_each()
            pause(5)
    rows = final_rows(site, 0, present(site))
    assert sorted(row["group"]["id"] for row in rows for _ in range(row["count"])) == sorted(written)
