"""`grove send -` goes on when an edit gives its sensors new ids."""
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from clusters import Clusters
from harness import Cluster, Json, wait_until
from running_command import Running, open_stream
from site_steps import apply, await_round, campus_of, final_rows, present

SEGMENTS = {"s": ["x", "y"], "t": ["z"]}


def send_row(site: Cluster, sender: Running, **values: float) -> dict[str, str]:
    """Returns the verdicts, by sensor."""
    number, before = await_round(site, 2), len(sender.lines())
    sender.write(*(f"{number},{name},{value}" for name, value in values.items()))
    wait_until(lambda: len(sender.verdicts()) >= max(before - 1, 0) + len(values), "the row's verdicts")
    return {line.split(",")[1]: line.split(",")[2] for line in sender.lines()[-len(values):]}


def means(site: Cluster, sensor: str) -> list[float]:
    return [row["mean"] for row in site.results() if row["count"] and row["group"]["id"] == sensor]


@pytest.mark.parametrize("edited", [campus_of(SEGMENTS, metric={"bands": [21]}),
                                    campus_of({"s": ["y"], "t": ["z", "x"]})], ids=["bands", "move"])
def test_a_stream_goes_on_after_an_edit(cleanup: ExitStack, clusters: Clusters, edited: Json) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    sender = open_stream(cleanup, site)
    send_row(site, sender, x=20, y=30)
    apply(site, edited, "--force")
    send_row(site, sender, x=21, y=31)
    assert sender.verdicts() == ["saved"] * 4
    wait_until(lambda: (means(site, "x"), means(site, "y")) == ([20, 21], [30, 31]), "the readings")


def test_so_does_a_sensor_that_it_first_meets_afterwards(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    sender = open_stream(cleanup, site)
    send_row(site, sender, x=20)
    apply(site, campus_of({"s": ["x", "y", "z"], "t": []}), "--force")
    assert send_row(site, sender, x=21, z=40) == {"x": "saved", "z": "saved"}


def test_it_follows_later_edits_of_the_new_ids(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    sender = open_stream(cleanup, site)
    send_row(site, sender, x=20, y=30)
    apply(site, campus_of(SEGMENTS, metric={"bands": [21]}), "--force")
    edited = campus_of(SEGMENTS, metric={"bands": [21], "error_codes": [85]})
    edited["segments"][0]["sensors"][0]["offset"] = 1
    apply(site, edited, "--force")
    assert send_row(site, sender, x=20, y=85) == {"x": "saved", "y": "refused:error_code"}
    wait_until(lambda: means(site, "x") == [20, 21], "the calibrated reading")


def test_only_a_sensor_whose_steps_have_changed_is_refused(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    sender = open_stream(cleanup, site)
    send_row(site, sender, x=20, y=30)
    edited = campus_of(SEGMENTS)
    edited["metrics"].append({**edited["metrics"][0], "name": "coarse", "resolution": 0.1})
    for segment in edited["segments"]:
        segment["sensors"][0]["metric"] = "coarse"
    apply(site, edited, "--force")
    assert send_row(site, sender, x=2, y=31) == {"x": "refused:retired", "y": "saved"}
    assert send_row(site, sender, y=32, z=2) == {"y": "saved", "z": "refused:not_allowed"}
    wait_until(lambda: means(site, "y") == [30, 31, 32], "the other sensor's readings")
    assert (means(site, "x"), means(site, "z")) == ([20], [])


def test_rows_on_their_way_get_one_true_verdict_each(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}, 10), "--replicas", 1)
    sender = open_stream(cleanup, site)
    send_row(site, sender, x=1, y=1)
    first = end = present(site) + 1

    def apply_two_edits() -> None:
        for edge in (21, 22):
            apply(site, campus_of({"s": ["x", "y"]}, 10, {"bands": [edge]}), "--force")

    edits = cleanup.enter_context(ThreadPoolExecutor(1)).submit(apply_two_edits)
    for is_last in iter(edits.done, None):
        numbers = range(end, max(end, present(site)) + 20)
        sender.write(*(f"{number},{name},{number % 100}" for number in numbers for name in "xy"))
        end = numbers.stop
        wait_until(lambda: present(site) >= end - 10, "the clock")
        if is_last:
            break
    edits.result()
    sender.finish()
    lines = [line.split(",") for line in sender.lines()[3:]]
    assert sorted((int(number), name) for number, name, _ in lines) == [
        (number, name) for number in range(first, end) for name in "xy"]
    # An edit of a metric closes the earlier rounds.
    assert {verdict for _, _, verdict in lines} <= {"saved", "refused:already_reported"}
    assert lines[-1][2] == "saved"
    rows = final_rows(site, first, end)
    assert {(row["round"], row["group"]["id"], row["count"], row["mean"]) for row in rows} == {
        (int(number), name, 1, int(number) % 100) for number, name, verdict in lines if verdict == "saved"}
