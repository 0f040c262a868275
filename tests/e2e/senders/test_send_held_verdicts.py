"""A held value's one verdict in `grove send` says whether it counts."""
import subprocess

from clusters import Clusters
from harness import GROVE, Cluster
from send_cases import send
from site_steps import campus_of, final_rows

HEADER = "time,sensor,value\n"


def minutes(first: int, end: int) -> str:
    return "".join(f"2024-01-01 00:{minute:02},fast,1\n" for minute in range(first, end))


def with_five_final_rounds(clusters: Clusters) -> Cluster:
    campus = campus_of({"bus": ["fast", "slow"]}, 60_000, {"hold_s": 600}, origin="2024-01-01T00:00:00Z")
    site = clusters.up(campus, "--replicas", 1)
    send(site, HEADER + "2024-01-01 00:00,slow,\n" + minutes(0, 5), ())
    final_rows(site, 0, 5)
    return site


def test_a_late_value_whose_repeats_count_is_saved(clusters: Clusters) -> None:
    site = with_five_final_rounds(clusters)
    done = send(site, HEADER + "2024-01-01 00:03,slow,99\n" + minutes(3, 10), ())
    assert [line for line in done.stdout.splitlines() if "slow" in line] == ["5,slow,saved"]
    assert [row["round"] for row in final_rows(site, 0, 10, "--tag", "id=slow")] == [5, 6, 7, 8, 9]


def test_a_value_that_a_stream_was_told_is_refused_never_counts(clusters: Clusters) -> None:
    site = with_five_final_rounds(clusters)
    with subprocess.Popen([GROVE, "send", "-", "--dir", site.dir], text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as sender:
        assert sender.stdin and sender.stdout
        sender.stdin.write(HEADER + "2024-01-01 00:03,slow,99\n" + minutes(3, 4))
        sender.stdin.flush()
        assert next(line for line in sender.stdout if "slow" in line).startswith("3,slow,refused:")
        sender.communicate(minutes(4, 10), 60)
    assert final_rows(site, 0, 10, "--tag", "id=slow") == []
