"""No sender's upload, history or round numbers close the rounds of another's sensors."""
import json
import time
from pathlib import Path
from typing import Iterable

import pytest

from clusters import Clusters
from dated_senders import send_dated
from gateway_harness import final_below
from grove_client import Sender
from harness import Cluster, wait_until
from send_streams import stream
from site_steps import apply, await_round, campus_of, present

BUILDINGS = {"a": ["x"], "b": ["y"]}
HOUR_S = 3600


def rows_of(sensors: str, times: Iterable[int]) -> str:
    return "time,sensor,value\n" + "".join(f"{time},{name},7\n" for time in times for name in sensors)


def verdicts_of(site: Cluster, *arguments: object, stdin: str = "") -> set[str]:
    return {line.split(",")[2] for line in site.run("send", *arguments, stdin=stdin).stdout.splitlines()[1:]}


def upload(site: Cluster, sensors: str, times: Iterable[int], *options: str) -> set[str]:
    return verdicts_of(site, "-", *options, stdin=rows_of(sensors, times))


def counted(site: Cluster) -> int:
    return sum(row["count"] for row in site.results())


def with_history(clusters: Clusters) -> tuple[Cluster, range]:
    """A campus with rounds of a second and a grace as short, and a time in each of the hours before it."""
    hours = range(int(time.time()) - 6 * HOUR_S, int(time.time()) - HOUR_S, HOUR_S)
    origin = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(hours[0]))
    return clusters.up(campus_of(BUILDINGS, 1000, origin=origin, grace_s=1), "--replicas", 1), hours


def test_buildings_upload_one_after_the_other(clusters: Clusters) -> None:
    site = clusters.up(campus_of(BUILDINGS, 1000), "--replicas", 1)
    for order in "xy", "xy", "yx":
        await_round(site, 2)
        now = int(time.time())
        assert [upload(site, name, [now]) for name in order] == [{"saved"}] * 2
    wait_until(lambda: sum(row["count"] for row in site.results() if row["status"] == "final") == 6,
               "all to be final")


def test_so_do_programs_that_close_their_senders(clusters: Clusters) -> None:
    site = clusters.up(campus_of(BUILDINGS, 1000), "--replicas", 1)
    for _ in range(2):
        await_round(site, 2)
        now = time.time()
        for name in "xy":
            with Sender(site.dir, [name]) as sender:
                assert sender.send_at(now, [7]).wait(30).verdicts == {name: "saved"}


def test_a_building_that_uploads_no_more_is_awaited_for_one_grace(clusters: Clusters) -> None:
    site = clusters.up(campus_of(BUILDINGS, 1000, grace_s=1), "--replicas", 1)
    await_round(site, 1)
    send_dated(site, "xy")
    last = await_round(site, 2)
    send_dated(site, "x")
    wait_until(lambda: final_below(site) >= last, "the round to be final")


@pytest.mark.parametrize("client", ["grove send", "Python"])
def test_only_a_stated_replay_outruns_the_clock(clusters: Clusters, client: str) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y", "z"]}, 1000, grace_s=1), "--replicas", 1)
    await_round(site, 1)
    send_dated(site, "xyz")
    rows = "".join(f"{number},7,7\n" for number in range(present(site) + 1, 400))
    assert "give --replay" in site.run("send", "-", stdin="round,y,z\n" + rows).stderr
    await_round(site, 5)
    assert final_below(site) <= present(site) + 2
    if client == "Python":
        with Sender(site.dir, ["x"], replay=True) as sender:
            assert sender.send(5000, [7]).wait(30).verdicts == {"x": "saved"}
    else:
        assert site.send([(5000, "x", 7)], "--replay") == {(5000, "x"): "saved"}
    wait_until(lambda: final_below(site) > 5000, "the replay to be final")


def test_a_stated_replay_waits_for_no_further_upload(clusters: Clusters) -> None:
    site = clusters.up(campus_of(BUILDINGS, 1000, grace_s=HOUR_S), "--replicas", 1)
    await_round(site, 1)
    send_dated(site, "xy")
    site.send([(500, "x", 1), (501, "x", 1)], "--replay")
    wait_until(lambda: final_below(site) > 500, "the replay to be final")


def test_a_new_unit_waits_for_the_rows_from_before_it(clusters: Clusters) -> None:
    site = clusters.up(campus_of(BUILDINGS, 1000), "--replicas", 1)
    await_round(site, 1)
    send_dated(site, "xy")
    await_round(site, 1)
    taken = int(time.time())
    await_round(site, 2)
    edited = campus_of(BUILDINGS, 1000, {"unit": "degF"})
    site.campus_file.write_text(json.dumps(edited))
    assert "needs --force" in site.run("apply", site.campus_file, "--dry-run").stdout
    stopped = site.run("apply", site.campus_file, check=False)
    assert stopped.returncode == 1 and "sender of x, y" in stopped.stderr
    assert upload(site, "xy", [taken]) == {"saved"}
    apply(site, edited, "--force")
    assert [(row["unit"], row["mean"]) for row in site.results() if row["count"]] == [("degC", 7)] * 4


def test_an_edit_that_keeps_those_rows_is_not_held_up(clusters: Clusters) -> None:
    site = clusters.up(campus_of(BUILDINGS, 1000), "--replicas", 1)
    await_round(site, 1)
    send_dated(site, "xy")
    await_round(site, 1)
    taken = int(time.time())
    await_round(site, 2)
    apply(site, campus_of(BUILDINGS, 1000, {"max": 200}))
    assert upload(site, "xy", [taken]) == {"saved"}


@pytest.mark.parametrize("change", [{"max": 200}, {"unit": "degF"}])
def test_the_second_upload_is_awaited_after_an_edit(clusters: Clusters, change: dict[str, object]) -> None:
    site = clusters.up(campus_of(BUILDINGS, 1000, grace_s=HOUR_S), "--replicas", 1)
    await_round(site, 1)
    send_dated(site, "xy")
    apply(site, campus_of(BUILDINGS, 1000, change, grace_s=HOUR_S), "--force")
    await_round(site, 3)
    now = int(time.time())
    assert [upload(site, name, [now]) for name in "xy"] == [{"saved"}] * 2


def test_an_earlier_edit_does_not_hide_unsent_rows(clusters: Clusters) -> None:
    site = clusters.up(campus_of(BUILDINGS, 1000), "--replicas", 1)
    await_round(site, 1)
    send_dated(site, "xy")
    await_round(site, 3)
    apply(site, campus_of(BUILDINGS, 1000, {"max": 200}))
    site.campus_file.write_text(json.dumps(campus_of(BUILDINGS, 1000, {"max": 200, "unit": "degF"})))
    assert "sender of x, y" in site.run("apply", site.campus_file, check=False).stderr


def test_history_goes_file_by_file_with_no_deadline(clusters: Clusters) -> None:
    site, hours = with_history(clusters)
    for period in hours[:2], hours[2:]:
        assert upload(site, "x", period) == {"saved"}
        await_round(site, 4)  # Longer than the grace.
        assert upload(site, "y", period) == {"saved"}
    end = hours[-1] - hours[0] + 1
    wait_until(lambda: final_below(site) >= end, "the history to be final")
    assert final_below(site) == end
    assert counted(site) == 2 * len(hours)


def test_an_edit_during_an_import_closes_no_history(clusters: Clusters) -> None:
    site, hours = with_history(clusters)
    assert upload(site, "x", hours) == {"saved"}
    edited = json.loads(site.campus_file.read_text())
    first, second = edited["segments"]
    first["sensors"], second["sensors"] = second["sensors"], first["sensors"]
    apply(site, edited)
    edited["metrics"][0]["max"] = 200
    site.campus_file.write_text(json.dumps(edited))
    assert "sender of y " in site.run("apply", site.campus_file, check=False).stderr
    assert upload(site, "y", hours) == {"saved"}
    apply(site, edited)


def test_history_that_goes_on_to_the_present_stops_before_it_closes_others(clusters: Clusters) -> None:
    site, hours = with_history(clusters)
    await_round(site, 1)
    times = [*hours, int(time.time())]
    stopped = site.run("send", "-", stdin=rows_of("x", times), check=False)
    assert stopped.returncode == 1 and 'history of "y"' in stopped.stderr
    assert "--close-history" in stopped.stderr and counted(site) == final_below(site) == 0
    assert upload(site, "x", times, "--close-history") == {"saved"}
    wait_until(lambda: final_below(site) > times[-1] - hours[0], "the history to be final")
    site.run("send", "-", stdin=rows_of("x", times))  # A growing export is not asked about again.


def test_a_stream_stops_there_too(clusters: Clusters) -> None:
    site, hours = with_history(clusters)
    await_round(site, 1)
    stopped = stream(site, rows_of("x", hours), f"{int(time.time())},x,7\n")
    assert stopped.returncode == 1 and "--close-history" in stopped.stderr
    assert upload(site, "y", hours) == {"saved"}
    assert counted(site) == 2 * len(hours)


def test_several_files_are_merged_by_time(clusters: Clusters, tmp_path: Path) -> None:
    site, hours = with_history(clusters)
    await_round(site, 1)
    now = int(time.time())
    texts = {"late-x": rows_of("x", [*hours[2:], now]), "early-x": rows_of("x", hours[:2]),
             "y": "time;y\n" + "".join(f"{time};1,5\n" for time in [now, *reversed(hours)]),
             "rounds": "round,sensor,value\n0,x,1\n", "broken": "time,sensor,value\nsoon,x,1\n"}
    for name, text in texts.items():
        (tmp_path / name).write_text(text)
    good = [tmp_path / name for name in ("late-x", "y", "early-x")]
    for bad in "rounds", "broken", "absent":
        stopped = site.run("send", *good, tmp_path / bad, check=False)
        assert stopped.returncode == 1 and bad in stopped.stderr and counted(site) == 0
    assert verdicts_of(site, *good) == {"saved"}
    rows = [row for row in site.final_results(now - hours[0]) if row["count"]]
    assert sorted((row["round"], row["mean"]) for row in rows) == [
        (time - hours[0], mean) for time in [*hours, now] for mean in (1.5, 7)]
