"""Open faults in what earlier releases leave behind. $GROVE_0_7 and $GROVE_0_8 name their programs."""
import os
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Iterator

import pytest

from conftest import Clusters
from gateway_harness import HTTP, QUICK, Gateway, now_ms, round_at
from harness import GROVE, first_ports, wait_until
from site_steps import apply, await_round, campus_of, end, final_rows, put, retire_unheard
from test_gateway_ownership import serving
from test_mqtt_sessions import values
from test_restore_gate import restore


@contextmanager
def release(variable: str) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        for module in "harness", "gateway_harness":
            patch.setattr(f"{module}.GROVE", Path(os.environ[variable]))
        yield


def upgrade(gateway: Gateway) -> Gateway:
    end(gateway)
    gateway.command[0] = GROVE
    gateway.start()
    return gateway


@pytest.mark.xfail(reason="nothing reads the folder that it was put aside in", strict=False,
                   run="GROVE_0_8" in os.environ)
def test_a_journal_that_0_8_0_put_aside_is_sent_again(cleanup: ExitStack, clusters: Clusters,
                                                      tmp_path: Path) -> None:
    def has_both() -> bool:
        retire_unheard(site)
        return values(site, "x") == [1, 2]

    with release("GROVE_0_8"):
        site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
        first = serving(Gateway(cleanup, site, *HTTP, segment="s"))
        site.run("backup", tmp_path / "backup")
        put(first, x=1)
        first.hand_over()
        twin = serving(Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "twin", name="twin", segment="s"))
        first.start()
        first.logged("as the second copy")
        put(twin, x=2)
        site.down()
    site.up()
    for gateway in first, twin:
        serving(upgrade(gateway))
    restore(site, tmp_path / "backup", loses_disk=False)
    wait_until(has_both, "both readings", 60)


@pytest.mark.xfail(reason="it does not say that the clock numbers its rounds", strict=False,
                   run="GROVE_0_8" in os.environ)
def test_a_sender_of_0_8_0_that_is_ahead_puts_off_no_edit(cleanup: ExitStack, clusters: Clusters) -> None:
    campus = campus_of({"s": ["a"], "t": ["b", "c", "d"]}, 1000)
    site = clusters.up(campus, "--replicas", 1)
    await_round(site, 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, *QUICK, segment="s"))
    put(gateway, a=1)
    now_s = now_ms() // 1000
    rows = "".join(f"{time},{name},1\n" for time in range(now_s, now_s + 40) for name in "bcd")
    with release("GROVE_0_8"):
        site.run("send", "-", stdin=f"time,sensor,value\n{rows}")
    campus["segments"][0]["sensors"][0]["tags"]["id"] = "new"
    apply(site, campus)
    await_round(site, 3)
    put(gateway, a=2)
    wait_until(lambda: 2 in values(site, "a") + values(site, "new"), "the reading")
    assert values(site, "new") == [2]


def write_late_after_new_range(cleanup: ExitStack, clusters: Clusters) -> tuple[int, bool]:
    """The answer to a held value from before an edit under 0.7.0, and whether its own round has it."""
    site = clusters.prepare(campus_of({"s": ["x"]}, 500, {"hold_s": 600}))
    del first_ports[site.dir]  # That release chooses its own.
    with release("GROVE_0_7"):
        site.up("--replicas", 1)
        gateway = Gateway(cleanup, site, *HTTP, segment="s").ready()
        # With no round missing, that release seals its lease at the edit.
        assert gateway.write(f"x value=1 {site.status()['campus']['origin_unix_us'] // 1000 + 1}") == 204
        await_round(site, 2)
        late_ms = now_ms()
        await_round(site, 4)
        apply(site, campus_of({"s": ["x"]}, 500, {"hold_s": 600, "min": -10}))
        gateway.logged("(?s)granted.*granted")
        await_round(site, 2)
        end(gateway)
        site.down()
    site.up()
    status = serving(upgrade(gateway)).write(f"x value=2 {late_ms}")
    gateway.hand_over()
    number = round_at(site, late_ms)
    return status, [row["mean"] for row in final_rows(site, number, number + 1)] == [2]


@pytest.mark.xfail(reason="a withdrawal would need the former scale's steps", strict=False,
                   run="GROVE_0_7" in os.environ)
def test_a_late_held_value_from_before_a_new_range_counts_after_an_upgrade(cleanup: ExitStack,
                                                                           clusters: Clusters) -> None:
    assert write_late_after_new_range(cleanup, clusters) == (204, True)


@pytest.mark.xfail(reason="a sealed round's repeat passes for a value of its own", strict=False,
                   run="GROVE_0_7" in os.environ)
def test_it_gets_no_success_unless_it_does(cleanup: ExitStack, clusters: Clusters) -> None:
    assert write_late_after_new_range(cleanup, clusters) in [(204, True), (400, False)]
