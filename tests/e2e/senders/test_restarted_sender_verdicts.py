"""Verdicts stay true after a restart that follows an edit, a wrong clock or a long absence."""
import json
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest

from binding_senders import run
from clusters import Clusters
from grove_client import Verdict
from harness import GROVE, ROOT, Cluster
from site_steps import campus_of
from wrong_clocks import restart_under, with_clock

JOB = r"""
#include <grove/client.h>
#include <iostream>
using namespace std::chrono_literals;
int main(int, char** arguments) {
  const std::string_view mode = arguments[2];
  grove::Client client(arguments[1]);
  grove::FeedOptions options{.token = 77, .token_was_granted = mode.ends_with("again")};
  options.on_verdict = [](auto, auto, grove::Verdict one) { std::cout << to_string(one) << ' '; };
  grove::Feed feed(client, {"x"}, options);
  client.run_until([&] { return feed.attached() || feed.stopped(); }, 30s);
  for (int round = 0; round < 5; ++round) {
    const bool is_code = mode.starts_with("codes") && round % 2 == 1;
    feed.add(round, 0, is_code ? 85.0 : mode == "again" ? 2.0 : 1.0);
    if (mode == "declining" && round == 0) feed.decline(round);
  }
  if (mode == "codes") {
    feed.flush();
    return client.run_until([&] { return feed.settled(); }, 20s) ? 0 : 1;
  }
  feed.say_goodbye();
  client.run_until([&] { return feed.stopped(); }, 20s);
}
"""
AHEAD = """
import os, sys
from grove_client import Sender
sender = Sender(sys.argv[1], ["x"], binding=True, token=77)
print(flush=True)
input()
assert not sender.send(number := sender.round_at(), [7]).verdicts
sender.relays  # Its thread answers after it has taken the row.
print(number, flush=True)
os._exit(0)
"""


@pytest.fixture(scope="module")
def job(tmp_path_factory: pytest.TempPathFactory) -> Path:
    program = tmp_path_factory.mktemp("job") / "job"
    subprocess.run(["c++", "-std=c++20", f"-I{ROOT}/include", "-xc++", "-", "-o", program,
                    f"-L{GROVE.parent}", "-lgrove", f"-Wl,-rpath,{GROVE.parent}"],
                   input=JOB, text=True, check=True)
    return program


def tally(job: Path, site: Cluster, mode: str) -> dict[str, int]:
    return Counter(subprocess.check_output([job, site.dir, mode], text=True).split())


def edit_metric(site: Cluster, **fields: object) -> None:
    campus = site.campus()
    campus["metrics"][0] |= fields
    site.campus_file.write_text(json.dumps(campus))
    site.run("apply", site.campus_file)


def test_nothing_is_known_of_a_forgotten_lease(clusters: Clusters, job: Path, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    assert tally(job, site, "first") == {"saved": 5}
    restart_under(site, "collector-1", with_clock(tmp_path / "clock", "+2d"))
    site.send([(30, "y", 1)])
    assert tally(job, site, "again") == {"unknown:expired": 5}


def test_a_round_that_is_declined_while_open_keeps_its_readings(clusters: Clusters, job: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    assert tally(job, site, "declining") == {"saved": 5}
    assert [row["count"] for row in site.final_results(4)] == [1] * 5


def test_a_value_that_has_become_an_error_code(clusters: Clusters, cleanup: ExitStack) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}, metric={"error_codes": [99]}), "--replicas", 1)
    first = run(cleanup, site, ["x", "y"], True, is_first=True)
    for number, row in enumerate([[85, 1], [99, 1], [85, 1]]):
        first.send(number, row).wait(30)
    first.abandon()
    edit_metric(site, error_codes=[85, 99])
    again = run(cleanup, site, ["x", "y"], True)
    receipts = [again.send(number, row) for number, row in enumerate([[85, 1], [99, 1], [85, 2], [85, 1]])]
    assert [[receipt.wait(30).verdicts[sensor] for sensor in "xy"] for receipt in receipts] == [
        [Verdict.SAVED] * 2, [Verdict.ERROR_CODE, Verdict.SAVED], [Verdict.EXPIRED] * 2,
        [Verdict.ERROR_CODE, Verdict.SAVED]]
    assert [row["round"] for row in site.results("--tag", "id=x") if row["count"]] == [0, 2]


@pytest.mark.parametrize("copies", [1, 20])
def test_a_row_with_an_old_and_a_new_error_code(clusters: Clusters, cleanup: ExitStack, copies: int) -> None:
    names = [f"x{number}" for number in range(3 * copies)]
    site = clusters.up(campus_of({"s": names}, metric={"error_codes": [85]}), "--replicas", 1)
    for is_first in True, False:
        sender = run(cleanup, site, names, True, is_first=is_first)
        verdicts = sender.send(0, [50, 85, 20] * copies).wait(30).verdicts
        assert [verdicts[one] for one in names] == [Verdict.SAVED, Verdict.ERROR_CODE, Verdict.SAVED] * copies
        sender.abandon()
        edit_metric(site, error_codes=[85, 50])


def test_a_row_with_only_an_error_code(clusters: Clusters, cleanup: ExitStack) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, metric={"error_codes": [85]}), "--replicas", 1)
    for is_first in True, False:
        sender = run(cleanup, site, ["x"], True, is_first=is_first)
        assert [sender.send(number, [value]).wait(30).verdicts["x"]
                for number, value in enumerate([20, 85, 22])] == [
            Verdict.SAVED, Verdict.ERROR_CODE, Verdict.SAVED]
        sender.abandon()


def test_a_feeds_rounds_with_only_an_error_code(clusters: Clusters, job: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, metric={"error_codes": [85]}), "--replicas", 1)
    for mode in "codes", "codes again":
        assert tally(job, site, mode) == {"saved": 3, "refused:error_code": 2}


def test_a_value_that_is_no_error_code_any_more(clusters: Clusters, cleanup: ExitStack) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}, metric={"error_codes": [85, 99]}), "--replicas", 1)
    for is_first in True, False:
        sender = run(cleanup, site, ["x", "y"], True, is_first=is_first)
        assert sender.send(0, [20, 85]).wait(30).verdicts == {"x": Verdict.SAVED, "y": Verdict.ERROR_CODE}
        sender.abandon()
        edit_metric(site, error_codes=[99])


def test_a_lease_that_an_edit_has_ended_still_gives_verdicts(clusters: Clusters, cleanup: ExitStack) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = run(cleanup, site, ["x"], False, is_first=True)
    first.send(0, [1]).wait(30)
    first.abandon()
    edit_metric(site, max=200)
    again = run(cleanup, site, ["x"], False)
    assert [again.send(number, [1]).wait(30).verdicts["x"] for number in range(2)] == [
        Verdict.SAVED, Verdict.RETIRED]
    assert again.stopped == {"s": "retired"}


def test_a_round_taken_by_a_wrong_clock_is_taken_again(clusters: Clusters, cleanup: ExitStack,
                                                       tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"], "others": ["y", "z"]}), "--replicas", 1)
    command = [*with_clock(tmp_path / "clock", "+1h"), f"PYTHONPATH={ROOT}/clients/python/src",
               sys.executable, "-c", AHEAD, str(site.dir)]
    first = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cleanup.callback(first.kill)
    assert first.stdout and first.stdout.readline()
    site.fault("kill", "r-s")
    number = int(first.communicate("\n", timeout=30)[0])
    site.fault("start", "r-s")
    assert run(cleanup, site, ["x"], True).send(number, [7]).wait(30).verdicts == {"x": Verdict.SAVED}
    assert [row["round"] for row in site.results("--from", number) if row["count"]] == [number]
