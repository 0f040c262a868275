"""A held value follows its sensor through new ids, and ends when another gateway takes it."""
from contextlib import ExitStack
from itertools import groupby
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, round_at
from harness import Cluster, wait_until
from held_sensors import HELD, await_renewal, await_repeats, serving
from site_steps import WIDER, apply, await_round, campus_of, final_rows, present, put


def test_a_value_is_held_through_two_edits_in_a_row(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["hot"]}, 100, HELD), 1)
    put(gateway, hot=90)
    first = present(site) + 1
    await_repeats(site, 1, first)
    gateway.crash()
    for top in (200, 300):
        apply(site, campus_of({"s": ["hot"]}, 100, {**HELD, "max": top}))
    gateway.start()
    last = await_round(site, 40)
    assert [row["sum"] for row in final_rows(site, first, last)] == ["90.00"] * (last - first)


def assert_ends_and_resumes(site: Cluster, receiver: Gateway, sensor: str, value: int, first: int) -> None:
    """The value stands where it was shown. Then the sensor is missing until its next value, which is held."""
    gap = await_round(site, 20)
    await_round(site, 2)
    put(receiver, **{sensor: 55})
    resumed = present(site)
    rows = final_rows(site, first, resumed + 10, "--tag", f"id={sensor}")
    means = {row["round"]: row["mean"] for row in rows}
    assert {row["count"] for row in rows} == {1}
    assert [mean for mean, _ in groupby(map(means.get, range(first, resumed + 10)))] == [value, None, 55]
    assert gap not in means and resumed in means


def test_a_hold_ends_at_a_move_to_another_gateway(clusters: Clusters, cleanup: ExitStack) -> None:
    campus = campus_of({"s": ["hot", "cold"], "t": ["other"]}, 100, HELD)
    site, gateway = serving(clusters, cleanup, campus, 3)
    receiver = Gateway(cleanup, site, *HTTP, "--lateness", 3, segment="t", name="receiver").ready()
    put(gateway, hot=90)
    first = present(site) + 1
    await_repeats(site, 1, first)
    apply(site, campus_of({"s": ["cold"], "t": ["other", "hot"]}, 100, HELD))
    receiver.logged("granted 2 sensors")
    assert_ends_and_resumes(site, receiver, "hot", 90, first)


@pytest.mark.parametrize("before, after", [(["a", "b"], ["?"]), (["?"], ["a", "b"])], ids=["merge", "split"])
def test_holds_end_at_a_handover_of_other_parts(
    clusters: Clusters, cleanup: ExitStack, tmp_path: Path, before: list[str], after: list[str]
) -> None:
    site = clusters.up(campus_of({"s": ["a", "b"]}, 100, HELD), "--replicas", 1)

    def start(name: str, sensors: str) -> Gateway:
        return Gateway(cleanup, site, *HTTP, "--lateness", 10, "--sensors", sensors,
                       "--spool", tmp_path / name, segment="s", name=name)

    holders = [start(f"holder{number}", sensors).ready() for number, sensors in enumerate(before)]
    put(holders[0], a=90)
    put(holders[-1], b=10)
    first = present(site) + 1
    await_repeats(site, 2, first)
    standbys = [start(f"standby{number}", sensors) for number, sensors in enumerate(after)]
    for standby in standbys:
        standby.logged("standing by")
    for holder in holders:
        holder.hand_over()
    assert_ends_and_resumes(site, standbys[0], "a", 90, first)
    assert_ends_and_resumes(site, standbys[-1], "b", 10, first)


@pytest.mark.parametrize("before, after", [(["fast*", "slow*"], ["*"]), (["*"], ["fast*", "slow*"])],
                         ids=["merge", "split"])
def test_rounds_stay_open_through_a_handover_of_other_parts(
    clusters: Clusters, cleanup: ExitStack, tmp_path: Path, before: list[str], after: list[str]
) -> None:
    numbers = range(4)
    site = clusters.up(campus_of({f"s{n}": [f"fast{n}", f"slow{n}"] for n in numbers}), "--replicas", 1)

    def start(name: str, sensors: str) -> Gateway:
        return Gateway(cleanup, site, *HTTP, "--sensors", sensors, "--spool", tmp_path / name,
                       segment="s*", name=name)

    def post(gateway: Gateway, kind: str, stamps: range) -> None:
        lines = [f"{kind}{n} value=1 {stamp}" for n in numbers for stamp in stamps]
        status, answer = gateway.request("/write?precision=ms", "\n".join(lines))
        assert status == 204, answer

    holders = [start(f"holder{number}", sensors).fully_ready() for number, sensors in enumerate(before)]
    for holder in holders:
        holder.logged("serving")
    standbys = [start(f"standby{number}", sensors) for number, sensors in enumerate(after)]
    for standby in standbys:
        for n in numbers:
            standby.logged(f"s{n}: standing by")
    stamp = now_ms()
    late = round_at(site, stamp)
    await_round(site, 20)
    # Full rows are sealed at once.
    post(holders[0], "fast", range(stamp - 100 * late, now_ms(), 100))
    wait_until(lambda: any(row["count"] for row in site.results("--from", late + 10)), "the prompt rows")
    # Seals are a second apart, so after this one that the handover brings about would go at once.
    await_round(site, 13)
    for holder in holders:
        holder.hand_over()
    for standby in standbys:
        standby.logged("serving")
        for n in numbers:
            standby.logged(f"s{n}: the collector granted {2 // len(standbys)} sensors")
    post(standbys[-1], "slow", range(stamp, stamp + 1))
    for standby in standbys:
        standby.hand_over()
    assert sum(row["count"] for row in final_rows(site, late, late + 1)) == 2 * len(numbers)


def test_a_segment_that_is_behind_the_present_keeps_its_open_rounds(clusters: Clusters,
                                                                    cleanup: ExitStack) -> None:
    segments = {"s": ["logger"], "t": ["prompt"]}
    site, gateway = serving(clusters, cleanup, campus_of(segments), 60)
    live = Gateway(cleanup, site, *HTTP, segment="t", name="live").ready()
    stamp = now_ms()
    await_round(site, 10)
    put(live, prompt=1)
    wait_until(lambda: any(row["count"] for row in site.results()), "the campus to move on")
    apply(site, campus_of(segments, metric=WIDER))
    await_renewal(gateway)
    assert gateway.write(f"logger value=7 {stamp}") == 204
    await_repeats(site, 1, round_at(site, stamp))
