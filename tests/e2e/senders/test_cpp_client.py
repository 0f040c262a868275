"""The C++ client library, through its public header only, against a running cluster."""
import os
import re
import subprocess

import pytest

from clusters import Clusters
from harness import GROVE, ROOT, Cluster, sensor_names, small_campus

FEED_TESTS = re.findall(r"TEST_F\(FeedTest, (\w+)\)", (ROOT / "tests/feed/feed_test.cpp").read_text())
OUTAGE_TEST = "ABindingFeedIsWaitedForAndCarriesOnUnderItsToken"


def run_feed_test(cluster: Cluster, name: str) -> None:
    done = subprocess.run([GROVE.parent / "tests/feed_test", f"--gtest_filter=FeedTest.{name}"], text=True,
                          env={**os.environ, "GROVE_TEST_DIR": str(cluster.dir)}, capture_output=True,
                          timeout=120)
    assert done.returncode == 0 and "[  PASSED  ] 1 test" in done.stdout, done.stdout


@pytest.mark.parametrize("name", [name for name in FEED_TESTS if name != OUTAGE_TEST])
def test_feed(clusters: Clusters, name: str) -> None:
    campus = small_campus()
    campus["metrics"][0]["bands"] = [19.5, 24]
    run_feed_test(clusters.up(campus), name)


def test_a_binding_feed_loses_nothing_in_an_outage_of_several_graces(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "grace_s": 0.5, "outage_s": 0.5})
    run_feed_test(cluster, OUTAGE_TEST)
    assert [row["sum"] for row in cluster.final_results(2) if row["group"] == {"floor": "1"}] == [
        "1.00", "2.00", "3.00"]


def test_the_example_saves_good_values_and_refuses_a_bad_one(cluster: Cluster) -> None:
    names = sensor_names(cluster.campus())
    values = [f"{name}={value}" for name, value in zip(names, ["warm", 21.5, 1, 2, 3, 4])]
    example = GROVE.parent / "send-readings"
    printed = subprocess.check_output([example, cluster.dir, *values], text=True, timeout=60)
    rows = [line.split(",") for line in printed.splitlines()]
    assert sorted(row[1:] for row in rows) == [[names[0], "refused:not_a_number"],
                                               *([name, "saved"] for name in names[1:])]
    number = int(rows[0][0])
    results = [row for row in cluster.final_results(number) if row["round"] == number]
    assert [(row["count"], row["sum"]) for row in results] == [(1, "21.50"), (2, "3.00"), (2, "7.00")]
