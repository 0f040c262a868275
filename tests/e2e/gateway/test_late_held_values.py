"""A held sensor's true readings take their rounds back from repeats, however late and in whatever order."""
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, ROUND_MS, Broker, Gateway, final_below, now_ms, round_at
from harness import Cluster, Json, small_campus, wait_until
from site_steps import apply, campus_of, present


def holding(clusters: Clusters, hold_s: float, **metric: object) -> Cluster:
    campus: Json = small_campus(floors=1)
    campus["metrics"][0].update(hold_s=hold_s, **metric)
    return clusters.up(campus, "--replicas", 1)


def cells(site: Cluster, first: int, count: int) -> list[tuple[int, float]]:
    """The count and the sum of each round."""
    rows = {row["round"]: (row["count"], float(row["sum"])) for row in site.results() if row["count"] > 0}
    return [rows.get(first + step, (0, 0)) for step in range(count)]


def runs(*parts: tuple[int, int]) -> list[tuple[int, float]]:
    """Each part is a number of rounds and their value, which is 0 if they are empty."""
    return [(int(value != 0), value) for length, value in parts for _ in range(length)]


class Sender:
    """It stamps its lines with rounds that count from its start."""

    def __init__(self, site: Cluster) -> None:
        self.start_ms = now_ms() // ROUND_MS * ROUND_MS + 4 * ROUND_MS
        self.first = round_at(site, self.start_ms)

    def lines(self, *readings: tuple[int, object]) -> list[str]:
        return [f"f1-t.0 value={value} {self.start_ms + step * ROUND_MS}" for step, value in readings]


@pytest.mark.parametrize("extremes", [False, True])
@pytest.mark.parametrize("event", ["nothing", "crash", "handover"])
def test_a_flush_replaces_the_repeats_that_were_shown(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, event: str, extremes: bool
) -> None:
    site = holding(clusters, 600, extremes=extremes)
    gateway = successor = Gateway(cleanup, site, *HTTP).ready()
    if event == "handover":
        successor = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "twin", name="twin")
        successor.logged("standing by")
    sender = Sender(site)
    assert gateway.write(*sender.lines((0, 10))) == 204
    wait_until(lambda: cells(site, sender.first, 60) == runs((60, 10)), "repeats in live results")
    if event == "crash":
        gateway.crash()
        gateway.start()
    elif event == "handover":
        gateway.hand_over()
    wait_until(lambda: successor.request("/ready")[0] == 200, "a gateway")
    flush = sender.lines((50, 13), (40, '1,quality="bad"'), (30, 12), (10, 11))
    assert successor.write(*flush) == 400
    expected = runs((10, 10), (20, 11), (10, 12), (10, 0), (10, 13))
    wait_until(lambda: cells(site, sender.first, 60) == expected, "the true readings")
    assert successor.write(*sender.lines((45, 14))) == 204
    expected[45:50] = runs((5, 14))
    wait_until(lambda: cells(site, sender.first, 60) == expected, "a reading in a withdrawn repeat's place")
    assert final_below(site) <= sender.first + 1


def test_rounds_with_repeats_stay_open_though_they_are_full(cleanup: ExitStack, clusters: Clusters) -> None:
    site = holding(clusters, 600)
    gateway = Gateway(cleanup, site, *HTTP, "--sensors", "f1-t.0").ready()
    sender = Sender(site)
    past = [(step, 9) for step in range(-200, 0)]
    gateway.write(*sender.lines(*past, (0, 10)))
    wait_until(lambda: cells(site, sender.first, 100) == runs((100, 10)), "repeats")
    assert gateway.write(*sender.lines((5, 11))) == 204
    wait_until(lambda: cells(site, sender.first, 100) == runs((5, 10), (95, 11)), "the late reading")


def test_extremes_hold_no_value_that_was_a_guess(cleanup: ExitStack, clusters: Clusters) -> None:
    site = holding(clusters, 600, extremes=True)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 5).ready()
    sender = Sender(site)
    assert gateway.write(*sender.lines((0, 30))) == 204
    wait_until(lambda: cells(site, sender.first, 40) == runs((40, 30)), "repeats in live results")
    assert gateway.write(*sender.lines((10, 20))) == 204
    wait_until(lambda: final_below(site) > sender.first + 40, "final rounds")
    assert cells(site, sender.first, 40) == runs((10, 30), (30, 20))
    rows = [row for row in site.results() if row["count"] > 0][:40]
    assert [float(row["max"]) for row in rows] == [30] * 10 + [20] * 30


def test_a_retry_after_a_handover_does_not_revive_an_ended_hold(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = holding(clusters, 600)
    options = (*HTTP, "--lateness", 1)
    gateway = Gateway(cleanup, site, *options).ready()
    twin = Gateway(cleanup, site, *options, "--spool", tmp_path / "twin", name="twin")
    twin.logged("standing by")
    sender = Sender(site)
    assert gateway.write(*sender.lines((0, 10))) == 204
    assert gateway.write(*sender.lines((10, '1,quality="bad"'))) == 400
    wait_until(lambda: final_below(site) > sender.first + 20, "the hold to have ended")
    gateway.hand_over()
    wait_until(lambda: twin.request("/ready")[0] == 200, "the standby")
    twin.write(*sender.lines((0, 10)))
    end = round_at(site, now_ms()) + 20
    wait_until(lambda: final_below(site) > end, "later rounds")
    assert cells(site, sender.first, end - sender.first) == runs((10, 10), (end - sender.first - 10, 0))


def test_a_queued_will_ends_only_the_value_before_it(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = holding(clusters, 600)
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--lateness", 1).ready()
    gateway.process.terminate()
    gateway.process.wait()
    sender = Sender(site)
    for sensor in ("f1-t.0", "f1-t.1"):
        broker.publish(f"grove/bus1/{sensor}", f"10 {sender.start_ms}")
        broker.publish(f"grove/bus1/{sensor}/status", "offline")
    broker.publish("grove/bus1/f1-t.0", f"21 {sender.start_ms + 4 * ROUND_MS}")
    time.sleep(0.5)
    gateway.start()
    gateway.ready()
    later = round_at(site, now_ms()) + 80
    wait_until(lambda: cells(site, later, 10) == runs((10, 21)), "one sensor's later value alone")


@pytest.mark.parametrize("is_outdated", [False, True])
def test_a_flush_from_before_an_edit_that_takes_the_hold_away_counts(cleanup: ExitStack, clusters: Clusters,
                                                                     is_outdated: bool) -> None:
    campus = campus_of({"s": ["x"]}, ROUND_MS, {"hold_s": 600})
    site = clusters.up(campus, "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="s").ready()
    sender = Sender(site)

    def write(*readings: tuple[int, object]) -> int:
        return gateway.write(*(line.replace("f1-t.0", "x") for line in sender.lines(*readings)))

    assert write((0, 1)) == 204
    wait_until(lambda: cells(site, sender.first, 9) == runs((9, 1)), "the repeats")
    campus["metrics"][0]["hold_s"] = 0
    apply(site, campus)
    gateway.logged("now at version 2")
    if is_outdated:
        assert write((present(site) - sender.first + 100, 4)) == 204
    assert write((3, 2), (6, 3)) == 204
    wait_until(lambda: cells(site, sender.first, 9) == runs((3, 1), (1, 2), (2, 0), (1, 3), (2, 0)),
               "each value to have its own round")
