"""`grove send` and clients that meet a dying writer, a wrong clock or an edit in place."""
import subprocess
from contextlib import ExitStack
from itertools import count

import pytest

from clusters import Clusters
from grove_client import Sender, Verdict
from harness import GROVE, Cluster, wait_until
from send_cases import send
from site_steps import apply, campus_of, final_rows


class Stream:
    def __init__(self, cleanup: ExitStack, site: Cluster) -> None:
        self.process = cleanup.enter_context(subprocess.Popen(
            [GROVE, "send", "-", "--dir", site.dir], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            stderr=subprocess.PIPE))
        cleanup.callback(self.process.kill)

    def verdict(self, rows: str) -> str:
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(rows)
        self.process.stdin.flush()
        return next(line.strip() for line in self.process.stdout if not line.startswith("round"))


def test_the_start_of_a_row_is_not_saved(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    stream = Stream(cleanup, site)
    assert stream.verdict("round,x\n0,21.55\n") == "0,x,saved"
    out, errors = stream.process.communicate("1,21.55\n2,2", 60)
    assert (stream.process.returncode, out) == (1, "1,x,saved\n") and "line 4" in errors, errors


def test_a_stream_follows_an_edit_in_place(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    stream = Stream(cleanup, site)
    assert stream.verdict("round,x\n0,85\n") == "0,x,saved"
    edited = campus_of({"s": ["x"]}, metric={"error_codes": [85]})
    edited["segments"][0]["sensors"][0]["scale"] = 0.1
    apply(site, edited)
    assert stream.verdict("1,850\n") == "1,x,refused:error_code"
    assert stream.verdict("2,215\n") == "2,x,saved"
    assert [row["sum"] for row in final_rows(site, 0, 3)] == ["85.00", "21.50"]
    apply(site, campus_of({"s": ["x"]}, metric={"hold_s": 60}))
    out, errors = stream.process.communicate("3,20\n", 60)
    assert (stream.process.returncode, out) == (1, "") and "hold_s" in errors, errors


def test_a_client_follows_new_error_codes(clusters: Clusters) -> None:
    site, rounds = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1), count()
    with Sender(site.dir, ["x"]) as sender:
        def verdict() -> Verdict:
            return sender.send(next(rounds), [85]).wait(30).verdicts["x"]
        assert verdict() == Verdict.SAVED
        apply(site, campus_of({"s": ["x"]}, metric={"error_codes": [85]}))
        wait_until(lambda: verdict() == Verdict.ERROR_CODE, "the code to be refused")
        apply(site, campus_of({"s": ["x"]}))
        wait_until(lambda: verdict() == Verdict.SAVED, "the value to count again")


@pytest.mark.parametrize("day, counted", [("2000-01-01", [0, 6]), ("2023-12-31", list(range(7)))])
def test_a_clock_that_is_reset_ends_its_hold_in_a_stream(cleanup: ExitStack, clusters: Clusters, day: str,
                                                         counted: list[int]) -> None:
    campus = campus_of({"s": ["x"]}, 60_000, {"hold_s": 3600}, origin="2024-01-01T00:00:00Z")
    site = clusters.up(campus, "--replicas", 1)
    stream = Stream(cleanup, site)
    assert stream.verdict("time,x\n2024-01-01 00:00,21\n") == "0,x,saved"
    stream.process.communicate(f"{day} 00:00,30\n2024-01-01 00:06,22\n", 60)
    assert [row["round"] for row in final_rows(site, 0, 7)] == counted


@pytest.mark.parametrize("wrong, step", [("1970-01-01", 1), ("2099-01-01", 1), ("1970-01-01", -1),
                                         ("2000-01-01", 1)])
def test_a_row_with_a_wrong_time_ends_its_hold(clusters: Clusters, wrong: str, step: int) -> None:
    campus = campus_of({"s": ["x", "y"]}, 60_000, {"hold_s": 3600}, origin="2024-01-01T00:00:00Z")
    site = clusters.up(campus, "--replicas", 1)
    rows = [f"2024-01-01 00:0{minute},y,1\n" for minute in range(9)]
    rows[0] += "2024-01-01 00:00,x,21\n"
    rows[1] += f"{wrong} 00:00,x,30\n"
    rows[6] += "2024-01-01 00:06,x,22\n"
    send(site, "time,sensor,value\n" + "".join(rows[::step]), ())
    assert [row["round"] for row in final_rows(site, 0, 9, "--tag", "id=x")] == [0, 6, 7, 8]
