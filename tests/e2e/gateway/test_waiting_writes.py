"""A write without a timestamp counts once, however long it waits before it is judged."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway
from harness import wait_until
from mqtt_moves import paused
from mqtt_steps import values
from site_steps import apply, await_round, campus_of, end, put
from untimed_writes import LINE, ask, await_answer, serve


@pytest.mark.parametrize("hangs_up", [True, False], ids=["given up", "kept by a proxy"])
def test_a_try_at_a_frozen_standby_does_not_count_beside_its_retry(cleanup: ExitStack, clusters: Clusters,
                                                                   tmp_path: Path, hangs_up: bool) -> None:
    lines = {f"x{index}": f"x{index} value=21" for index in range(60)}
    site = clusters.up(campus_of({"s": [*lines, "witness"]}), "--replicas", 1)
    primary = serve(cleanup, site)
    standby = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "next", name="next", segment="s")
    standby.logged("as the second copy")
    with paused(standby):
        first_tries = [cleanup.enter_context(ask(standby, line)) for line in lines.values()]
        while hangs_up and first_tries:
            first_tries.pop().close()
        await_round(site, 2)
        put(primary, witness=2)
        assert primary.write(*lines.values()) == 204
        await_round(site, 2)
        put(primary, witness=3)
        end(primary)
        primary.start()
        put(primary.ready(), witness=4)
    await_round(site, 2)
    put(standby, witness=5)
    for first_try in first_tries:
        assert b" 204 " not in first_try.recv(1000)
    await_round(site, 2)
    put(standby, witness=6)
    wait_until(lambda: 6 in values(site, "witness"), "the last reading to count")
    counted = [row["group"]["id"] for row in site.results() if row["count"]]
    assert sorted(name for name in counted if name in lines) == sorted(lines)


def test_a_retry_that_waits_for_a_moved_sensor_counts_once(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "witness"], "t": ["y"]}, 1000), "--replicas", 1)
    former = serve(cleanup, site)
    taker = Gateway(cleanup, site, *HTTP, name="taker", segment="t").ready()
    await_answer(ask(former, LINE)).close()
    wait_until(lambda: values(site, "x"), "the first try to count")
    end(former)
    apply(site, campus_of({"s": ["witness"], "t": ["y", "x"]}, 1000))
    taker.logged("version 2")
    with ask(taker, LINE) as retry:
        former.start()
        answer = retry.recv(1000)
    assert b" 503 " in answer or b"may be the retry" in answer
    await_round(site, 2)
    put(taker, x=22)
    wait_until(lambda: 22 in values(site, "x"), "the last reading to count")
    assert values(site, "x") == [21, 22]
