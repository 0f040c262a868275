"""Which of a held sensor's values count, and what their senders are told."""
import subprocess
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Broker, Gateway, final_below, now_ms, round_at
from gateway_steps import serving
from harness import GROVE, Cluster, wait_until
from send_cases import send
from site_steps import apply, await_round, campus_of, final_rows, present

# Three values in each of two rounds, as thirds of a round and values.
STEPS = [(third, 1 + third) for third in range(6)]
# The first of each round takes it, and the last is held.
COUNTED = [1, 4, 6, 6]


def means(site: Cluster, sensor: str, first: int, end: int) -> list[float]:
    return [row["mean"] for row in site.results("--from", first, "--to", end, "--tag", f"id={sensor}")
            if row["count"]]


def test_values_give_the_same_rounds_early_late_or_together(cleanup: ExitStack, clusters: Clusters,
                                                            broker: Broker) -> None:
    sensors = ["early", "late", "together", "published"]
    site = clusters.up(campus_of({"s": sensors}, 300, {"hold_s": 0.6}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--mqtt", broker.url, "--topic", "site/+",
                              "--lateness", 600, segment="s").ready())
    first = present(site) + 5
    start_ms = site.status()["campus"]["origin_unix_us"] // 1000 + 300 * first + 10
    stamped = [(value, start_ms + 100 * third) for third, value in STEPS]
    answers = [gateway.write(f"early value={value} {at}") for value, at in stamped]
    wait_until(lambda: present(site) > first + 2, "the end of both rounds")
    for value, at in stamped:
        answers.append(gateway.write(f"late value={value} {at}"))
        broker.publish("site/published", f"{value} {at}")
    answers.append(gateway.write(*(f"together value={value} {at}" for value, at in stamped)))
    assert set(answers) == {204}
    wait_until(lambda: all(means(site, sensor, first + 3, first + 4) for sensor in sensors), "the repeats")
    gateway.hand_over()
    wait_until(lambda: final_below(site) > first + 3, "final rounds")
    assert {sensor: means(site, sensor, first, first + 9) for sensor in sensors} == dict.fromkeys(
        sensors, COUNTED)
    for sensor in sensors:
        verdicts = [line["verdict"] for line in gateway.verdicts() if line["sensor"] == sensor]
        assert sorted(verdicts) == ["refused:duplicate"] * 3 + ["saved"] * 3


def test_a_repeated_value_is_saved_once_its_round_is_sealed(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 100, {"hold_s": 60}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 1, segment="s"))
    at = now_ms() + 3000
    assert gateway.write(f"x value=1 {at}", f"x value=2 {at}") == 204
    assert gateway.tally(2) == {"saved": 2}
    assert [line["round"] for line in gateway.verdicts()] == [round_at(site, at), round_at(site, at) + 1]


@pytest.mark.parametrize("pauses", [False, True])
def test_a_stream_that_pauses_gives_the_rounds_of_a_file(clusters: Clusters, pauses: bool) -> None:
    campus = campus_of({"s": ["x"]}, 60_000, {"hold_s": 120}, origin="2024-01-01T00:00:00Z")
    site = clusters.up(campus, "--replicas", 1)
    rows = [f"2024-01-01 00:{third // 3:02}:{third % 3 * 20 + 1:02},x,{value}\n" for third, value in STEPS]
    rows = ["time,sensor,value\n", *rows, "2024-01-01 00:04:01,x,9\n"]
    if pauses:
        with subprocess.Popen([GROVE, "send", "-", "--leeway", "0", "--dir", site.dir], text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as sender:
            assert sender.stdin and sender.stdout
            print(*rows[:2], sep="", end="", file=sender.stdin, flush=True)
            verdicts = sender.stdout.readline() + sender.stdout.readline()
            verdicts += sender.communicate("".join(rows[2:]), 60)[0]
    else:
        verdicts = send(site, "".join(rows), ("--leeway", "0")).stdout
    assert [row["mean"] for row in final_rows(site, 0, 5)] == [*COUNTED, 9]
    assert (verdicts.count(",saved"), verdicts.count(",refused:duplicate")) == (4, 3)


def test_a_value_of_a_new_metric_gets_no_success_in_a_round_of_the_former(cleanup: ExitStack,
                                                                          clusters: Clusters) -> None:
    campus = campus_of({"s": ["x"]}, 3_600_000, {"hold_s": 7200})
    site = clusters.up(campus, "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="s").fully_ready()
    campus["metrics"][0]["name"] = campus["segments"][0]["sensors"][0]["metric"] = "other"
    apply(site, campus)
    gateway.logged("granted(.|\n)*granted")
    status, answer = gateway.request("/write?precision=ms", f"x value=1 {now_ms()}")
    assert status == 400 and "is kept and gets its verdict later" in answer
    assert not gateway.verdicts() and not any(row["count"] for row in site.results())


def test_a_value_behind_thousands_of_others_is_refused(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 2, {"hold_s": 600}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--verdicts", "refused", segment="s"))
    await_round(site, 2)
    start_ms = now_ms() + 500
    first = round_at(site, start_ms)
    assert gateway.write(*(f"x value={1 + step % 2} {start_ms + 4 * step}" for step in range(3000))) == 204
    wait_until(lambda: means(site, "x", first + 6001, first + 6002) == [2], "the repeats")
    assert gateway.write(f"x value=9 {start_ms + 2}") == 400
    assert gateway.tally(1) == {"refused:duplicate": 1}
    assert means(site, "x", first, first + 3) == [1, 1, 2]
