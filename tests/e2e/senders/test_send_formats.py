"""`grove send` on files as loggers and other programs write them: what is counted, and what stops it."""
from decimal import Decimal

import pytest

from clusters import Clusters
from harness import Cluster, Json, wait_until
from send_cases import AUTUMN, CASES, NEW_YORK, WIDE, campus, send


@pytest.mark.parametrize("name", CASES)
def test_a_file_gives_its_right_result(clusters: Clusters, name: str) -> None:
    case = CASES[name]
    cluster = clusters.up(campus(), "--replicas", 1)
    done = send(cluster, case.text, (*case.options, "--replay"))
    assert done.returncode == 0 and case.says in done.stderr, done.stderr
    verdicts = [line.split(",")[2] for line in done.stdout.splitlines()[1:]]
    assert sorted(verdict for verdict in verdicts if verdict != "saved") == [
        f"refused:{reason}" for reason in case.refused.split()], done.stderr

    def results_with_all_saved() -> list[Json]:
        rows = cluster.results()
        return rows if sum(row["count"] for row in rows) >= verdicts.count("saved") else []

    sums: dict[int, Decimal] = {}
    for row in wait_until(results_with_all_saved, "the results"):
        if row["count"]:
            sums[row["round"]] = sums.get(row["round"], 0) + Decimal(row["sum"])
    assert sums == {number: Decimal(str(total)) for number, total in case.sums.items()}


@pytest.fixture(scope="module")
def untouched(module_clusters: Clusters) -> Cluster:
    return module_clusters.up(campus(), "--replicas", 1)


@pytest.mark.parametrize("text, options, phrases", [
    ("round;meter\n0;1.5\n1;21,125\n", (), ["line 3", "--decimal"]),
    ("round;meter\n0;21,125\n1;2,5\n2;1.5\n", (), ["line 2", "--decimal"]),
    ("round;meter\n0;2,5\n1;3,5\n2;21.125\n", (), ["line 4", "--decimal"]),
    ("round\tmeter\n0\t1.5\n1\t21,125\n", (), ["line 3", "--decimal"]),
    (WIDE + "01/02/2024,1\n", (), ["line 2", "--dates"]),
    (WIDE + "24/02/05 08:00,1\n", (), ["line 2", "year first or last", "--dates year-first"]),
    (WIDE + "13/02/2024,1\n02/14/2024,1\n", (), ["line 3", "has the month first"]),
    (WIDE + "170672220000,1\n", (), ["line 2", "wrong precision"]),
    (WIDE + "1.70672E+12,1\n", (), ["line 2", "lost its last digits"]),
    (WIDE + "45322.5,1\n45323.5,1\n", (), ["line 2", "count of days"]),
    (WIDE + "05-Feb-24 8:00:00 AM CST,1\n", (), ["line 2", "--time-zone"]),
    ("Time (Eastern Standard Time),hall\n2024-02-05,1\n", (), ["--time-zone"]),
    ("Date-Time (EST/EDT),hall\n2024-02-05,1\n", (), ["--time-zone"]),
    (WIDE + "".join(AUTUMN[row] for row in (5, 1, 7, 0, 3, 6, 2, 4)), NEW_YORK, ["line 3", "came twice"]),
    ("round,sensor,value,status\n0,hall,1,ok\n0,lab,1,0\n", (), ["line 3", "--good-status"]),
    ("round,sensor,value,status\n0,hall,1,ok but drifting\n", (), ["line 2", "--good-status"]),
    ("round,Unit,hall,Unit,lab\n0,°F,68,°C,20\n", (), ["which values", "hall_unit"]),
    ("round,site,Status,hall,Status,lab\n0,a,fault,99,ok,20\n", (), ["which values"]),
    ("round,hall,lab,Status,Status.1\n0,99,20,fault,ok\n", (), ["which values"]),
    ("Unit,°F,\nround,hall,lab\n0,68,20\n", (), ["unclear", "--unit"]),
    ("Units: °F, °C\nround,hall,lab\n0,68,20\n", (), ["unclear", "--unit"]),
    ("Unit: °F\nUnit: °C\nround,hall,lab\n0,68,20\n", (), ["unclear", "--unit"]),
    (WIDE + "31.01.2024,1\n", ("--dates", "month-first"), ["line 2", "has the day first"]),
    ("round,zone_f\n0,70\n", (), ["line 2", '"zone_f" may state the unit F']),
    ("round,duct_kWh\n0,70\n", (), ["line 2", "states the unit kWh"]),
    ("round,sensor,channel,value\n0,hall,1,55\n1,hall,2,21\n", (), ["line 3", '"channel"', "--where"]),
    ("round,sensor,_field,value\n0,hall,humidity,55\n", (), ["line 2", '"_field"', "something else"]),
    ("round,sensor,art,value\n0,hall,F,55\n1,hall,F,56\n0,hall,T,21\n", (), ["line 4", '"art"']),
    ("round,what,hall\n0,rh,55\n0,t,21\n", (), ["line 3", '"what"']),
    pytest.param("round,hall," + "a_" * 500_000 + "\n0,1\n", (), ["titles of at most"], id="a long title"),
    ("round,sensor,value,value\n0,hall,1,2\n", (), ["columns 3 and 4"]),
    ("round,hall (°C),hall (°F)\n0,21,70\n", (), ["columns 2 and 3", "--value-column"]),
    ("round,hall\n0,21,5\n", (), ["line 2", "needs quotes", "--row-names"]),
    ("My log\nwhen,sensor,value\n1706722200,hall,1\n", (), ["line 2", "--time-column"]),
    ("time,sensor,temp\n2024-02-05,hall,1\n", (), ['a column "value"', "--value-column"]),
    ("time,value\n2024-02-05,1\n", (), ['a column "sensor"', "--sensor"]),
    (WIDE + "2024-02-05,1\n", ("--unit-column", "u"), ['the column "u"']),
    (WIDE + "2024-02-05,1\n", ("--sensor", "attic"), ['no sensor "attic"']),
])
def test_doubt_stops_the_file_with_its_cause(untouched: Cluster, text: str, options: tuple[str, ...],
                                             phrases: list[str]) -> None:
    done = send(untouched, text, options)
    assert (done.returncode, done.stdout) == (1, "")
    assert all(phrase in done.stderr for phrase in phrases), done.stderr


def test_a_short_pipe_with_two_quantities_saves_neither(untouched: Cluster) -> None:
    done = untouched.run("send", "-", stdin="round,sensor,phase,value\n0,meter,L1,1\n0,meter,L2,2\n",
                         check=False)
    assert done.returncode == 1 and "saved" not in done.stdout and '"phase"' in done.stderr
