"""Days that follow each building's own zone."""
import csv
from collections import Counter
from datetime import datetime
from zoneinfo import ZoneInfo

from clusters import Clusters
from grove_client import Query, Reader
from harness import Json, small_campus

ORIGIN = 1_457_654_400  # Chicago's clocks go forward on the third day.
ZONES = ["Asia/Kolkata", "America/Chicago", "Asia/Kolkata"]


def test_each_zone_has_its_own_days(clusters: Clusters) -> None:
    campus: Json = {**small_campus(floors=4), "origin": "2016-03-11T00:00:00Z", "round_ms": 1_800_000}
    for segment, zone in zip(campus["segments"], ZONES):
        segment["tags"]["time_zone"] = zone
    site = clusters.up(campus, "--replicas", 1)
    site.send((number, f"f{floor}-t.0", 1) for number in range(200) for floor in (1, 2, 3, 4))
    days = ((zone, datetime.fromtimestamp(ORIGIN + 1800 * number, ZoneInfo(zone)).date().isoformat())
            for zone in ZONES for number in range(200))
    wanted = Counter(day for day in days if day[1] >= "2016-03-12")
    assert wanted["America/Chicago", "2016-03-13"] == 46

    options = ["--window", "1d", "--time-zone", "local", "--since", "2016-03-12", "--group-by", ""]
    assert "f4-t.0 has none" in site.run("results", *options, check=False).stderr
    text = site.run("results", *options, "--format=csv", *(f"--tag=floor={floor}" for floor in "123")).stdout
    rows = csv.DictReader(text.splitlines())
    assert {(row["time_zone"], row["time"][:10]): int(row["count"]) for row in rows} == wanted
    query = Query(window="1d", time_zone="local", since="2016-03-12", group_by=[], tags={"time_zone": ZONES})
    assert {(row.group["time_zone"], str(row.time)[:10]): row.count
            for row in Reader(site.api_urls()).results(query, page_rows=2)} == wanted
