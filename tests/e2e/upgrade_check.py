"""Upgrades a running campus from an earlier release, node by node, while readings flow.

It needs that release built, so it runs only when named:
    OLD_GROVE=../grove-0.1.0/build/grove python3 -m pytest -s tests/e2e/upgrade_check.py
"""
import itertools
import json
import os
import signal
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

import pytest

from conftest import Clusters
from grove_client import Sender
from harness import GROVE, Cluster, Json, grove, is_running, sensor_names, small_campus, wait_until

OLD_GROVE = Path(os.environ["OLD_GROVE"])
Rows = dict[int, dict[str, int]]  # Values by round and sensor.


def run_on(site: Cluster, program: Path, *arguments: object) -> str:
    command = [str(program), *map(str, arguments), "--dir", str(site.dir)]
    return subprocess.run(command, check=True, capture_output=True, text=True, timeout=120).stdout


def start_old(clusters: Clusters, campus: Json) -> Cluster:
    site = clusters.prepare(campus)
    run_on(site, OLD_GROVE, "up", site.campus_file)
    return site


def upgrade_order(site: Cluster, first_role: str) -> list[str]:
    leader, nodes = site.leader(), site.nodes()
    return sorted(nodes, key=lambda name: (nodes[name]["role"] != first_role, name == leader))


def wait_until_whole(site: Cluster) -> None:
    def is_whole() -> bool:
        lines = site.run("status", check=False).stdout
        return ", leader" in lines and lines.count(", follower") == 2 and "of which 0 failed" in lines

    wait_until(is_whole, "every node to be back")


def upgrade(site: Cluster, name: str) -> None:
    def program() -> Path:
        return Path(f"/proc/{site.nodes()[name]['pid']}/exe").resolve()

    assert program().parent == OLD_GROVE.resolve().parent
    pid = site.nodes()[name]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_running(pid), f"{name} to stop")
    site.run("start", name)
    assert program().parent == GROVE.resolve().parent
    wait_until_whole(site)


def check_restart_keeps_results(site: Cluster) -> None:
    options = ["--final", "--window", "all"]
    before = site.results(*options)
    site.down()
    site.up()
    assert before and site.results(*options) == before


@pytest.mark.parametrize("client", [OLD_GROVE, GROVE], ids=["old-load", "new-load"])
def test_checked_load_with_dead_sensors(clusters: Clusters, client: Path) -> None:
    # Enough results that the old replicas soon write a checkpoint, from which the new ones must start.
    shape = "--relays 16 --group-by floor --metrics 6 --bound 20000 --segment-mbps 100".split()
    site = start_old(clusters, json.loads(grove("generate", *shape).stdout))
    options = "--rate 6000 --untidy --warm-up 1 --seconds 80 --quiet".split()
    with subprocess.Popen([str(client), "load", "--dir", str(site.dir), *options]) as load:
        wait_until(lambda: len(list(site.dir.glob("data/*/checkpoints/*.checkpoint"))) >= 3, "checkpoints")
        for name in upgrade_order(site, "collector"):
            upgrade(site, name)
        assert load.poll() is None, "the load ended before the upgrade"
    assert load.returncode == 0
    check_restart_keeps_results(site)


def test_an_empty_replica_takes_a_checkpoint_from_the_other_release(clusters: Clusters) -> None:
    site = start_old(clusters, {**small_campus(), "retention_s": 3})
    names, rounds = sensor_names(site.campus()), itertools.count()

    def send_and_check() -> None:
        for number in itertools.islice(rounds, 100):
            assert sender.send(number, [number % 99] * len(names)).wait(30).unsaved == {}
        for url in site.api_urls():
            options = ["--url", url, "--token-file", site.dir / "keys" / "api.token", "--from", number]
            row = wait_until(lambda: grove("results", *options, "--final", "--group-by", "", "--format",
                                           "jsonl").stdout, f"round {number} to be final")
            assert float(json.loads(row)["sum"]) == number % 99 * len(names)

    def log_has_lost_its_start() -> bool:
        send_and_check()
        return not any(site.dir.glob("data/*/log/*00002.log"))

    def refill(name: str, program: Path) -> None:
        site.fault("wipe", name)
        run_on(site, program, "start", name)
        wait_until_whole(site)
        assert site.leader() != name
        send_and_check()

    with Sender(site.dir, names) as sender:
        wait_until(log_has_lost_its_start, "retention")
        first, second, last = upgrade_order(site, "collector")[:3]
        upgrade(site, first)
        refill(first, GROVE)
        upgrade(site, second)
        refill(last, OLD_GROVE)
        upgrade(site, last)
        send_and_check()


def send_file(program: Path, site: Cluster, names: list[str], rows: Rows) -> Counter[str]:
    lines = [["round", *names]]
    lines += [[str(number), *(str(row.get(name, "")) for name in names)] for number, row in rows.items()]
    file = site.campus_file.with_suffix(".csv")
    file.write_text("".join(",".join(line) + "\n" for line in lines))
    return Counter(line.split(",")[2] for line in run_on(site, program, "send", file).splitlines()[1:])


def send_from_python(site: Cluster, names: list[str], rows: Rows) -> Counter[str]:
    with Sender(site.dir, names) as sender:
        receipts = [sender.send(number, row) for number, row in rows.items()]
    return Counter(verdict.value for receipt in receipts for verdict in receipt.verdicts.values())


@pytest.mark.parametrize("first_role", ["collector", "relay"])
def test_every_client_with_long_gaps_and_dead_sensors(clusters: Clusters, first_role: str) -> None:
    site = start_old(clusters, small_campus(floors=5, sensors=8))
    names = sensor_names(site.campus())
    clients: list[Callable[[Rows], Counter[str]]] = [lambda rows: send_file(GROVE, site, names, rows),
                                                     lambda rows: send_file(OLD_GROVE, site, names, rows),
                                                     lambda rows: send_from_python(site, names, rows)]
    sent: Rows = {}

    def send_with_each_client() -> None:
        for send in clients:
            first = max(sent, default=0) + 1
            rows = {first + index + index // 50 * 700:
                    {name: (index + column) % 100 for column, name in enumerate(names) if column % 5 != 0}
                    for index in range(300)}
            assert send(rows) == {"saved": sum(map(len, rows.values()))}
            sent.update(rows)

    send_with_each_client()
    with ThreadPoolExecutor(1) as pool:
        for name in upgrade_order(site, first_role):
            sending = pool.submit(send_with_each_client)
            upgrade(site, name)
            sending.result()
            send_with_each_client()

    site.final_results(max(sent))
    totals = {row["round"]: (row["count"], float(row["sum"]))
              for row in site.results("--final", "--group-by", "") if row["count"] > 0}
    assert totals == {number: (len(row), sum(row.values())) for number, row in sent.items()}
    print(f"\n{sum(count for count, _ in totals.values())} readings saved and counted once")
    check_restart_keeps_results(site)
