"""Open faults of `grove send` and `grove import`."""
import json
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from harness import Cluster, grove, wait_until
from running_command import Running, open_stream
from site_steps import apply, campus_of, pause, present
from test_mqtt_sessions import values
from test_remote_read import ORIGIN
from test_send_repeated_hour import HEADER, every, text_of
from test_send_streams import BRUSSELS


def by_minutes(clusters: Clusters, origin: str = "2016-01-01T00:00:00Z") -> Cluster:
    return clusters.up(campus_of({"s": ["a"]}, 60_000, {"max": 999}, origin=origin), "--replicas", 1)


@pytest.mark.xfail(reason="the leeway depends on the whole file", strict=False)
def test_a_growing_export_that_is_sent_again_counts_each_row_once(clusters: Clusters, tmp_path: Path) -> None:
    """The logger's clock drifts from 8 s to 1 s before the minute."""
    site, export = by_minutes(clusters), tmp_path / "export.csv"
    rows = [f"{ORIGIN + 60 * minute - max(1, 8 - minute // 2)},{minute}\n" for minute in range(1, 31)]
    for length in 10, 30:
        export.write_text("time,a\n" + "".join(rows[:length]))
        site.run("send", export)
    assert values(site, "a") == list(range(1, 31))


@pytest.mark.xfail(reason="a stream needs some rows to learn its leeway", strict=False)
def test_a_streams_first_early_rows_count_where_a_files_do(cleanup: ExitStack, clusters: Clusters,
                                                           tmp_path: Path) -> None:
    """The times are scattered at first, and then within a second of each minute."""
    seconds = [*(60 * minute + 15 + minute for minute in range(25)),
               *(60 * minute + (-1) ** minute for minute in range(27, 200))]
    lines = ["time,a", *(f"{ORIGIN + second},1" for second in seconds)]
    (tmp_path / "export.csv").write_text("\n".join(lines))
    of_file = by_minutes(clusters).run("send", tmp_path / "export.csv").stdout.splitlines()
    sender = Running(cleanup, by_minutes(clusters), "send", "-")
    sender.write(*lines[:27])
    pause(3)
    sender.write(*lines[27:])
    sender.finish()
    assert sender.lines() == of_file


@pytest.mark.xfail(reason="a stopped feed closes a row at its first reading", strict=False)
def test_a_stream_that_an_edit_has_stopped_calls_nothing_a_duplicate(cleanup: ExitStack,
                                                                     clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}, 500), "--replicas", 1)
    sender, first = open_stream(cleanup, site), present(site)
    for number in range(first, first + 16):
        for name in "xy":
            sender.write(f"{number},{name},21")
            pause(0.1)
        pause(0.3)
        if number == first + 6:
            apply(site, campus_of({"s": ["y"]}, 500))
    sender.finish()
    assert "refused:retired" in sender.verdicts()
    assert "refused:duplicate" not in sender.verdicts()


@pytest.mark.xfail(reason="only the end of the hour tells its showings apart", strict=False)
def test_a_stream_of_old_rows_does_not_wait_for_the_repeated_hour_to_pass(cleanup: ExitStack,
                                                                          clusters: Clusters) -> None:
    sender = Running(cleanup, by_minutes(clusters, "2024-10-26T22:00:00Z"), "send", "-", *BRUSSELS)
    sender.write(*(HEADER + text_of(every(15, "a")[:10])).splitlines())
    wait_until(lambda: "105,a,saved" in sender.lines(), "the rows before that hour")
    wait_until(lambda: "120,a,saved" in sender.lines(), "its first row", 8)


@pytest.mark.xfail(reason="a kept field is kept whatever the unit", strict=False)
def test_an_offset_does_not_change_its_unit_unseen_in_a_second_import(tmp_path: Path) -> None:
    points, links, campus = (tmp_path / name for name in ("points.csv", "links.csv", "campus.json"))
    links.write_text("a,b,mbps\nr,collector,10\n")
    points.write_text("sensor,metric,relay,min,max,resolution,unit,offset\nx,t,r,0,200,0.1,degC,-2\n")
    grove("import", points, links, "-o", campus)
    points.write_text("sensor,metric,relay,min,max,resolution,unit\nx,t,r,0,200,0.1,degF\n")
    notes = grove("import", points, links, "-o", campus, check=False).stderr.replace(str(tmp_path), "")
    [sensor] = json.loads(campus.read_text())["segments"][0]["sensors"]
    assert sensor.get("offset") == -3.6 or "offset" in notes
