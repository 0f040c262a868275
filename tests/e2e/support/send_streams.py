"""Files and streams with times, as `grove send` gets them."""
import subprocess
from datetime import datetime
from zoneinfo import ZoneInfo

from clusters import Clusters
from harness import GROVE, Cluster, Json, wait_until
from send_cases import CASES, Case, campus
from site_steps import campus_of

BRUSSELS = ("--time-zone", "Europe/Brussels")
SETTLED_LATER = {
    "thousands": Case("round\tmeter\n0\t1.234\n1\t1.234,5\n", {0: 1234, 1: 1234.5}),
    "thousands between commas": Case('round,meter\n0,1.234\n1,"1.234,5"\n', {0: 1234, 1: 1234.5}),
    "thousands out of range": Case('round,hall,meter\n0,1.234,1\n1,2,"1.234,5"\n', {0: 1, 1: 1236.5},
                                   refused="out_of_range"),
    "year first": Case("time,hall\n24-03-26,1\n24-03-27,2\n24-03-28,3\n", {0: 1, 1: 2, 2: 3}),
    "newest first": Case("time,hall\n2024-10-27 02:30,5\n2024-10-27 02:00,4\n2024-10-27 02:30,3\n"
                         "2024-10-27 02:00,2\n2024-10-27 01:30,1\n", dict(enumerate(range(1, 6))), BRUSSELS)}
SAMPLES = {**CASES, **SETTLED_LATER}


def stream(site: Cluster, start: str, rest: str, *options: str) -> "subprocess.CompletedProcess[str]":
    """Writes the rest once the command has taken its input for a stream, and dealt with the start."""
    with subprocess.Popen([GROVE, "send", "-", "--dir", site.dir, *options], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as sender:
        assert sender.stdin
        sender.stdin.write(start.encode())
        sender.stdin.flush()
        try:
            sender.wait(0.7)  # If it is slower than this, it sees a shorter stream, which must be right too.
        except subprocess.TimeoutExpired:
            pass
        out, errors = sender.communicate(rest.encode(), 60)
    return subprocess.CompletedProcess(sender.args, sender.returncode, out.decode(), errors.decode())


def saved_rows(site: Cluster, verdicts: str) -> list[Json]:
    saved = verdicts.count(",saved")
    wait_until(lambda: sum(row["count"] for row in site.results()) >= saved, "the results")
    return [row for row in site.results() if row["count"]]


def hourly(clusters: Clusters) -> Cluster:
    return clusters.up({**campus(), "round_ms": 3_600_000, "origin": "2024-01-01T00:00:00Z"}, "--replicas", 1)


def by_minutes(clusters: Clusters, origin: str = "2016-01-01T00:00:00Z") -> Cluster:
    return clusters.up(campus_of({"s": ["a"]}, 60_000, {"max": 999}, origin=origin), "--replicas", 1)


MIDNIGHT = 1729980000  # The minutes from 120 to 179 are shown again from 180 to 239.
HEADER = "time,sensor,value\n"
Rows = list[tuple[int, str]]  # Minute and sensor.


def every(minutes: int, sensors: str) -> Rows:
    return [(minute, sensor) for minute in range(0, 360, minutes) for sensor in sensors]


def text_of(rows: Rows) -> str:
    """Each value is its own true minute."""
    zone = ZoneInfo(BRUSSELS[1])
    return "".join(f"{datetime.fromtimestamp(MIDNIGHT + 60 * minute, zone):%F %R},{sensor},{minute}\n"
                   for minute, sensor in rows)
