"""A write without a timestamp counts once, however long it waits before it is judged."""
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from gateway_harness import HTTP, Gateway
from harness import wait_until
from site_steps import apply, await_round, campus_of, end, put
from test_mqtt_moves import paused
from test_mqtt_sessions import values
from test_untimed_retries import LINE, SENSORS, ask, await_answer, serve


@pytest.mark.parametrize("hangs_up", [True, False], ids=["given up", "kept by a proxy"])
def test_a_try_at_a_frozen_standby_does_not_count_beside_its_retry(cleanup: ExitStack, clusters: Clusters,
                                                                   tmp_path: Path, hangs_up: bool) -> None:
    site = clusters.up(campus_of(SENSORS), "--replicas", 1)
    primary = serve(cleanup, site)
    standby = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "next", name="next", segment="s")
    standby.logged("as the second copy")
    with paused(standby):
        first_try = cleanup.enter_context(ask(standby, LINE))
        if hangs_up:
            first_try.close()
        await_round(site, 2)
        put(primary, witness=2)
        assert primary.write(LINE) == 204
        await_round(site, 2)
        put(primary, witness=3)
        end(primary)
        primary.start()
        put(primary.ready(), witness=4)
    await_round(site, 2)
    put(standby, witness=5)
    if not hangs_up:
        assert b" 204 " not in first_try.recv(1000)
    await_round(site, 2)
    put(standby, x=22)
    wait_until(lambda: 22 in values(site, "x"), "the last reading to count")
    assert values(site, "x") == [21, 22]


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
