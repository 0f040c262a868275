"""Upgrades a loaded deployment of 0.3.0 or later by the steps of docs/upgrade.md, with systemd and not.

It needs that release's package and the libraries that it depends on, so it runs only when named, as
scripts/test-upgrades does:
    OLD_PACKAGE=grove_0.7.0_amd64.deb python3 -m pytest -s tests/e2e/upgrade/upgrade_check.py
"""
import csv
import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from threading import Event
from typing import Callable, Iterator, Optional, Union

import pytest

from clusters import Clusters
from fleet import Fleet, own_network
from gateway_harness import ROUND_MS, Broker, final_below, free_port, now_ms, round_at, spawn
from harness import GROVE, ROOT, Cluster, Json, own_loopback, small_campus, wait_until
from site_steps import apply, open_gate, retire_unheard

OLD_PACKAGE = Path(os.environ["OLD_PACKAGE"]).resolve()
REPLICAS = [own_loopback(index) for index in range(3)]
RELAYS = [own_loopback(index) for index in range(3, 6)]
GATEWAY_HOST = own_loopback(6)
SENSORS = 2000
SENDER = """
import os, sys, time
from grove_client import Sender
with Sender(sys.argv[1], [f"f3-t.{index}" for index in range(int(sys.argv[2]))]) as sender:
    receipts, first = [], sender.round_at(None)
    while not os.path.exists(sys.argv[3]):
        time.sleep(0.02)
        while first + len(receipts) <= sender.round_at(None):
            receipts.append(sender.send(first + len(receipts), [3] * int(sys.argv[2])))
assert not any(receipt.unsaved for receipt in receipts)
print(first, first + len(receipts))
"""


class WithSystemd:
    def __init__(self, cleanup: ExitStack, site: Cluster, package: Path) -> None:
        self.site, self.package = site, package
        self.fleet = Fleet(cleanup, site.dir.parent / "fleet", [*REPLICAS, *RELAYS, GATEWAY_HOST])
        self.fleet.play(site.dir, f"package={OLD_PACKAGE}")

    def back_up(self) -> None:
        self.fleet.machines[REPLICAS[0]].run("grove", "backup", "/var/backups/grove",
                                             "--settings=/var/lib/grove/replicas/1/settings.json")

    def restore(self, number: int, *options: str) -> None:
        first, machine = self.fleet.machines[REPLICAS[0]], self.fleet.machines[REPLICAS[number - 1]]
        shutil.copytree(first.root / "var/backups/grove", machine.root / "var/backups/copy")
        machine.run("grove", "restore", "/var/backups/copy", *options,
                    f"--settings=/var/lib/grove/replicas/{number}/settings.json")
        machine.run("chown", "-R", "grove:", "/var/lib/grove")

    def install_programs(self, *hosts: str) -> None:
        before = self.fleet.units()
        for host in hosts or self.fleet.machines:
            machine = self.fleet.machines[host]
            shutil.copy(self.package, machine.root / "var/cache/grove.deb")
            machine.run("dpkg", "--install", "/var/cache/grove.deb")
        assert self.fleet.units() == before

    def stop(self, host: str) -> None:
        self.fleet.machines[host].run("systemctl", "stop", "grove-collector@*")

    def restart(self, host: str) -> None:
        bundle = (self.site.dir / f"bundles/{host}.bundle").read_text()
        self.fleet.machines[host].run("grove", "install", "--restart", "-", stdin=bundle)


class ByHand:
    """Each machine has a copy of the deployment's directory."""

    def __init__(self, cleanup: ExitStack, site: Cluster, programs: Path) -> None:
        self.cleanup, self.programs, self.folder = cleanup, programs, site.dir.parent
        self.commands: dict[str, list[list[str]]] = {GATEWAY_HOST: []}
        for number, (replica, relay) in enumerate(zip(REPLICAS, RELAYS), 1):
            self.commands[replica] = [
                ["grove-collector", f"{self.folder}/{replica}/replicas/{number}/settings.json"]]
            self.commands[relay] = [["grove-relay", f"{self.folder}/{relay}/relays/f{number}/settings.json"]]
        for gateway in site.campus()["gateways"]:
            host, = gateway.get("hosts") or [gateway["host"]]
            self.commands.setdefault(host, []).append(
                ["grove", "gateway", *gateway["segments"], "--dir", self.folder / host, *gateway["options"]])
        self.running: dict[str, list["subprocess.Popen[bytes]"]] = {host: [] for host in self.commands}
        self.interrupted: set[str] = set()
        self.verdicts = cleanup.enter_context((self.folder / "verdicts").open("a"))
        for host in self.commands:
            shutil.copytree(site.dir, self.folder / host)
            self.restart(host)

    def back_up(self) -> None:
        subprocess.run([self.programs / "grove", "backup", self.folder / "backup",
                        "--settings", self.commands[REPLICAS[0]][0][1]], check=True)

    def restore(self, number: int, *options: str) -> None:
        subprocess.run([self.programs / "grove", "restore", self.folder / "backup", *options,
                        "--settings", self.commands[REPLICAS[number - 1]][0][1]], check=True)

    def install_programs(self) -> None:
        self.programs = GROVE.parent

    def stop(self, host: str) -> None:
        for process in self.running[host]:
            process.terminate()
            assert process.wait(30) == 0

    def crash(self, *hosts: str) -> None:
        processes = [process for host in hosts for process in self.running[host]]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        self.running |= {host: [] for host in hosts}

    def interrupt_conversion(self, host: str) -> None:
        """At another step on each machine."""
        self.interrupted.add(host)
        has_work = host in REPLICAS or list((self.folder / host).glob("gateways/*/spool"))
        step = 1 + 2 * len(self.interrupted) if host in REPLICAS else 3
        subprocess.run(["strace", "-f", "-o", os.devnull, "-e", f"inject=rename:signal=KILL:when={step}",
                        GROVE, "upgrade", "--dir", self.folder / host])
        assert list((self.folder / host).rglob("upgrading")) or not has_work

    def restart(self, host: str) -> None:
        self.stop(host)
        if self.programs == GROVE.parent and host not in self.interrupted:
            self.interrupt_conversion(host)
        self.running[host] = [spawn(self.cleanup, [self.programs / program, *arguments], self.verdicts)
                              for program, *arguments in self.commands[host]]


def is_taken(address: str, body: str) -> bool:
    try:
        urllib.request.urlopen(f"http://{address}/write?precision=ms", body.encode(), timeout=10)
    except OSError:
        return False
    return True


def post(addresses: list[str], body: str) -> None:
    """Tries again until it is acknowledged, as a logger does."""
    wait_until(lambda: any(is_taken(address, body) for address in addresses), "the gateway")


def feed(stop: Event, lag_ms: int, deliver: Callable[[dict[int, int]], None]) -> dict[int, int]:
    """A value for every fourth round. Returns those that were acknowledged, by their time.
    All that are due go together, or a slow delivery would fall behind by more than the lateness."""
    values: dict[int, int] = {}
    time_ms = now_ms()
    while not stop.wait(max(0, time_ms + lag_ms - now_ms()) / 1000):
        times = range(time_ms, max(time_ms, now_ms() - lag_ms) + 1, 4 * ROUND_MS)
        due = {at: number % 97 for number, at in enumerate(times, len(values))}
        deliver(due)
        values |= due
        time_ms = times[-1] + 4 * ROUND_MS
    return values


def spooled(address: str) -> int:
    text = urllib.request.urlopen(f"http://{address}/metrics").read().decode()
    return sum(int(float(count)) for count in re.findall(r"^grove_gateway_spooled_r\S+ (\S+)", text, re.M))


def mixed_campus(ports: list[int], broker: Broker) -> Json:
    """One gateway shares a relay's machine, and so restarts while no replica runs. The other has its own."""
    campus = small_campus(sensors=SENSORS)
    kinds: Json = {"prompt": {}, "late": {}, "mqtt": {}, "held": {"hold_s": 3600}}
    for floor, segment in enumerate(campus["segments"][:2], 1):
        segment["sensors"] = [
            {"name": f"{kind}{floor}", "metric": "temperature", "tags": {"floor": f"{kind}{floor}"}, **more}
            for kind, more in kinds.items()]
    names = ["collector-1", "collector-2", "collector-3", *campus["relays"]]
    return {**campus, "addresses": dict(zip(names, REPLICAS + RELAYS)), "gateways": [
        {"name": bus, "host": host, "segments": [bus],
         "options": ["--influx", port, "--mqtt", broker.url, "--lateness", 20]}
        for bus, host, port in zip(["bus1", "bus2"], [RELAYS[0], GATEWAY_HOST], ports)]}


def is_ready(site: Cluster) -> bool:
    for old in site.dir.parent.glob("old/usr/bin/grove"):
        for command in "status", "found":  # The first founds the log of 0.8.0, and the second that of 0.9.0.
            subprocess.run([old, command, "--dir", site.dir], capture_output=True)
    answer = site.run("status", "--json", check=False).stdout
    return bool(answer and json.loads(answer)["ready"])


def failed_relays(site: Cluster) -> Optional[int]:
    """None while there is no leader."""
    status = json.loads(site.run("status", "--json", check=False).stdout or "{}")
    return status["relays"]["failed"]["count"] if "relays" in status and status["replica"]["leader"] else None


class Load:
    """Feeds both gateways and a sender, and keeps what was acknowledged."""

    def __init__(self, cleanup: ExitStack, site: Cluster, old: Path, broker: Broker,
                 gateways: list[list[str]]) -> None:
        self.site, self.folder, self.stop = site, site.dir.parent, Event()
        pool = cleanup.enter_context(ThreadPoolExecutor(6))
        cleanup.callback(self.stop.set)

        def deliverer(kind: str, floor: int) -> Callable[[dict[int, int]], None]:
            if kind == "mqtt":
                return lambda due: broker.publish(f"grove/bus{floor}/mqtt{floor}",
                                                  *(f"{value} {at}" for at, value in due.items()))
            return lambda due: post(gateways[floor - 1], "\n".join(
                f"air,sensor={kind}{floor} value={value} {at}" for at, value in due.items()))

        def old_final_results() -> list[Json]:
            text = subprocess.check_output([old / "bin/grove", "results", "--final", "--format", "jsonl",
                                            "--dir", site.dir], text=True)
            rows = [json.loads(line) for line in text.splitlines()]
            return rows if len(rows) > 1000 else []

        self.held_from = {}
        for floor in 1, 2:
            deliverer("held", floor)({(held_at := now_ms()): 7})
            self.held_from[f"held{floor}"] = held_at
        time.sleep(2)  # The broker keeps nothing for a gateway that has not subscribed yet.
        self.feeds = {f"{kind}{floor}": pool.submit(feed, self.stop, lag_ms, deliverer(kind, floor))
                      for kind, lag_ms in [("prompt", 0), ("late", 3000), ("mqtt", 0)] for floor in (1, 2)}
        self.cleanup = cleanup
        self.start_sender(old / "lib/python3/dist-packages")
        self.old_results = wait_until(old_final_results, "final results", timeout_s=90)

    def start_sender(self, library: Path = ROOT / "clients/python/src") -> None:
        (self.folder / "stop").unlink(missing_ok=True)
        with (self.folder / "rounds").open("a") as rounds:
            self.sender = spawn(self.cleanup, ["env", f"PYTHONPATH={library}", sys.executable, "-c", SENDER,
                                               self.site.dir, SENSORS, self.folder / "stop"], rounds)

    def stop_sender(self) -> None:
        (self.folder / "stop").touch()
        assert self.sender.wait(60) == 0

    def has_the_old_results(self) -> bool:
        both = zip(self.site.results("--final", "--to", self.old_results[-1]["round"] + 1), self.old_results)
        return bool([{field: row[field] for field in before} for row, before in both] == self.old_results)

    def end_and_check(self) -> int:
        """Returns how many readings count."""
        self.stop.set()
        self.stop_sender()
        campus = self.site.status()["campus"]
        # By series and round: the count and the sum.
        wanted = {series: {(at * 1000 - campus["origin_unix_us"]) // campus["round_us"]: (1, value)
                           for at, value in values.result().items()} for series, values in self.feeds.items()}
        runs = (self.folder / "rounds").read_text().splitlines()
        old, new = (range(*map(int, run.split())) for run in runs)
        assert old and new
        wanted["3"] = dict.fromkeys([*old, *new], (SENSORS, 3 * SENSORS))
        end = max(max(by_round) for by_round in wanted.values()) + 1
        for series, at in self.held_from.items():
            wanted[series] = dict.fromkeys(range(round_at(self.site, at), end), (1, 7))
        wait_until(lambda: final_below(self.site) >= end, "the last readings to be final", timeout_s=90)
        rows = self.site.results("--final", "--to", end)
        for series, by_round in wanted.items():
            assert by_round == {row["round"]: (row["count"], float(row["sum"]))
                                for row in rows if row["group"]["floor"] == series and row["count"]}, series
        assert self.has_the_old_results()
        return sum(row["count"] for row in rows)


@pytest.fixture
def separate_network() -> Iterator[None]:
    with own_network():
        yield


@pytest.fixture
def old(tmp_path: Path) -> Path:
    subprocess.run(["dpkg-deb", "--extract", OLD_PACKAGE, tmp_path / "old"], check=True)
    return tmp_path / "old/usr"


def has_hosts(old: Path) -> bool:
    """Whether that release is 0.8.0 or later."""
    return any(old.rglob("grove-upgrade"))


def prepare_with_single_hosts(clusters: Clusters, campus: Json, old: Path) -> Cluster:
    if has_hosts(old):  # A reserve of 0.8.0 would compete for the port on loopback.
        for gateway in campus["gateways"]:
            gateway["hosts"] = [gateway.pop("host")]
    site = clusters.prepare(campus)
    subprocess.run([old / "bin/grove", "init", site.campus_file, "--dir", site.dir], check=True)
    return site


@pytest.mark.parametrize("way", ["systemd", "by_hand"])
def test_the_upgrade_loses_nothing(clusters: Clusters, cleanup: ExitStack, package: Path, broker: Broker,
                                   tmp_path: Path, old: Path, way: str) -> None:
    ports = [free_port(), free_port()]
    site = prepare_with_single_hosts(clusters, mixed_campus(ports, broker), old)
    hosts: Union[WithSystemd, ByHand] = (
        WithSystemd(cleanup, site, package) if way == "systemd" else ByHand(cleanup, site, old / "bin"))

    wait_until(lambda: is_ready(site), "the old release")
    load = Load(cleanup, site, old, broker, [[f"127.0.0.1:{port}"] for port in ports])

    hosts.back_up()
    hosts.install_programs()
    load.stop_sender()
    stopped_at = time.monotonic()
    for host in REPLICAS:
        hosts.stop(host)
    time.sleep(3)  # An operator is no quicker.
    in_spools = [spooled(f"127.0.0.1:{ports[0]}")]
    for host in RELAYS + REPLICAS:
        hosts.restart(host)
    wait_until(lambda: is_ready(site), "the new release")
    load.start_sender()
    print(f"\nsaving paused for {time.monotonic() - stopped_at:.1f} s")
    in_spools.append(wait_until(lambda: spooled(f"127.0.0.1:{ports[1]}"), "readings in the old spool"))
    hosts.restart(GATEWAY_HOST)
    assert min(in_spools) > 0

    time.sleep(5)
    print(f"{load.end_and_check()} readings count once; the spools held {in_spools}")

    for host in REPLICAS:
        hosts.stop(host)
    for number in 1, 2, 3:
        hosts.restore(number, "--accept-loss")
    for host in REPLICAS:
        hosts.restart(host)
    wait_until(lambda: is_ready(site) and load.has_the_old_results(), "the results of the old backup")


def test_an_upgrade_by_hand_after_a_crash_and_with_a_site_away_loses_nothing(
    clusters: Clusters, cleanup: ExitStack, broker: Broker, old: Path
) -> None:
    ports, away = [free_port(), free_port()], [RELAYS[1], GATEWAY_HOST]
    campus = mixed_campus(ports, broker)
    for segment, relays in zip(campus["segments"], [["f1", "f3"], ["f2"], ["f3", "f1"]]):
        segment["relays"] = relays
    site = prepare_with_single_hosts(clusters, campus, old)
    hosts = ByHand(cleanup, site, old / "bin")
    wait_until(lambda: is_ready(site), "the old release")
    load = Load(cleanup, site, old, broker, [[f"127.0.0.1:{port}"] for port in ports])

    hosts.crash(RELAYS[1])
    wait_until(lambda: spooled(f"127.0.0.1:{ports[1]}") > 500, "a backlog at the site")
    load.stop_sender()
    others = [host for host in RELAYS + REPLICAS if host not in away]
    hosts.crash(*others)
    hosts.install_programs()
    for host in others:
        hosts.restart(host)
    wait_until(lambda: failed_relays(site) == 1, "the new release")
    load.start_sender()
    waiting_at = final_below(site)
    time.sleep(25)  # Longer than the lateness, so that both spools have sealed rounds.
    assert final_below(site) == waiting_at

    hosts.crash(GATEWAY_HOST)
    for host in away:
        hosts.restart(host)
    wait_until(lambda: is_ready(site), "the site")
    hosts.crash(*hosts.commands)  # Before the new release has stopped in order even once.
    for host in hosts.commands:
        hosts.restart(host)
    wait_until(lambda: is_ready(site), "the restart")
    time.sleep(5)
    print(f"\n{load.end_and_check()} readings count once")


@pytest.mark.parametrize("first", [0, 1])
def test_a_pair_of_hosts_is_upgraded_one_at_a_time(clusters: Clusters, cleanup: ExitStack, broker: Broker,
                                                   old: Path, first: int) -> None:
    if not has_hosts(old):
        pytest.skip("that release has no hosts")
    ports = [free_port() for _ in range(3)]
    campus = mixed_campus(ports, broker)
    site = clusters.prepare(campus)
    subprocess.run([old / "bin/grove", "init", site.campus_file, "--dir", site.dir], check=True)
    pair, gateway = [GATEWAY_HOST, own_loopback(7)], campus["gateways"][1]
    options = ["--influx", ports[2], *gateway["options"][2:]]
    campus["gateways"].append({**gateway, "host": pair[1], "options": options})
    site.campus_file.write_text(json.dumps(campus))
    hosts = ByHand(cleanup, site, old / "bin")
    wait_until(lambda: is_ready(site) and site.status()["gateway_copies"]["one"]["count"] == 1, "the pair")
    load = Load(cleanup, site, old, broker, [[f"127.0.0.1:{port}" for port in some]
                                             for some in (ports[:1], ports[1:])])

    hosts.install_programs()
    load.stop_sender()
    for host in [*REPLICAS, *RELAYS, pair[first], pair[1 - first]]:
        hosts.restart(host)
        time.sleep(2)  # Beside those of the old release.
    wait_until(lambda: is_ready(site) and site.status()["gateway_copies"]["one"]["count"] == 1, "the pair")
    load.start_sender()
    time.sleep(5)
    print(f"\n{load.end_and_check()} readings count once")


def test_a_site_that_is_cut_off_throughout_loses_nothing(separate_network: None, clusters: Clusters,
                                                         old: Path, cleanup: ExitStack, package: Path,
                                                         broker: Broker) -> None:
    port, away = free_port(), [RELAYS[1], GATEWAY_HOST]
    campus = mixed_campus([port, port], broker)
    for segment, relays in zip(campus["segments"], [["f1", "f3"], ["f2"], ["f3", "f1"]]):
        segment["relays"] = relays
    for gateway in campus["gateways"]:
        gateway["options"][1] = f"{gateway['host']}:{port}"
    site = clusters.prepare(campus)
    subprocess.run([old / "bin/grove", "init", site.campus_file, "--dir", site.dir], check=True)
    hosts = WithSystemd(cleanup, site, package)
    site.prefix = ["env", f"PATH={hosts.fleet.path}"]
    wait_until(lambda: is_ready(site), "the old release")
    # The second of each is the machine that becomes its reserve.
    load = Load(cleanup, site, old, broker, [[f"{RELAYS[0]}:{port}", f"{RELAYS[2]}:{port}"],
                                             [f"{GATEWAY_HOST}:{port}", f"{RELAYS[1]}:{port}"]])

    def await_failed_relays(count: int) -> None:
        wait_until(lambda: failed_relays(site) == count, f"{count} failed relays", timeout_s=90)

    def await_second_copies() -> None:
        wait_until(lambda: is_ready(site) and site.status()["gateway_copies"]["one"]["count"] == 0,
                   "two copies of each gateway", timeout_s=90)

    with hosts.fleet.cut_off(away):
        await_failed_relays(1)
        time.sleep(25)  # Longer than the lateness, so that the spool has sealed rounds too.
        in_spool = [spooled(f"{GATEWAY_HOST}:{port}")]
        hosts.back_up()
        others = [host for host in RELAYS + REPLICAS if host not in away]
        hosts.install_programs(*others)
        load.stop_sender()
        for host in REPLICAS:
            hosts.stop(host)
        for host in others:
            hosts.restart(host)
        await_failed_relays(1)
        load.start_sender()
        waiting_at = final_below(site)
        time.sleep(70)  # Longer than any grace.
        print("\n" + site.run("status").stdout)
        assert final_below(site) == waiting_at
    time.sleep(20)  # The link is back, and the site still runs the old release.
    print(site.run("status").stdout)
    in_spool.append(spooled(f"{GATEWAY_HOST}:{port}"))
    assert 0 < in_spool[0] < in_spool[1]
    hosts.install_programs(*away)
    for host in away:
        hosts.restart(host)
    await_failed_relays(0)

    # The changelog's step, since that reserve is also the first relay of a segment with no gateway.
    campus["gateways"][0]["hosts"] = [campus["gateways"][0].pop("host"), RELAYS[2]]
    apply(site, campus)
    for command in ["rotate", "--token", "read"], ["install"], ["revoke"], ["install"]:
        print(site.run(*command).stdout)
    await_second_copies()
    for host in [*REPLICAS, RELAYS[0], RELAYS[2], *away]:  # As for the next release of this series.
        hosts.restart(host)
        await_failed_relays(0)
        await_second_copies()
    time.sleep(5)
    print(site.run("status").stdout)
    print(f"{load.end_and_check()} readings count once; the spool held {in_spool}")


@pytest.mark.parametrize("trouble", ["edit before", "edit after", "restore before", "restore after",
                                     "restore of an earlier lease", "retirement"])
def test_a_gateway_that_was_cut_off_loses_nothing(clusters: Clusters, cleanup: ExitStack, broker: Broker,
                                                  old: Path, trouble: str) -> None:
    ports = [free_port(), free_port()]
    campus = mixed_campus(ports, broker)
    site = clusters.prepare(campus)
    subprocess.run([old / "bin/grove", "init", site.campus_file, "--dir", site.dir], check=True)
    hosts = ByHand(cleanup, site, old / "bin")
    said: dict[tuple[str, int], int] = {}

    def run(*arguments: Union[str, Path]) -> None:
        wait_until(lambda: subprocess.run([hosts.programs / "grove", *arguments, "--dir", site.dir],
                                          input=b"").returncode == 0, str(arguments))

    def send_for(seconds: int) -> None:
        for _ in range(10 * seconds):
            for sensor in "prompt2", "late2":
                line = f"air,sensor={sensor} value={len(said) % 97} {(at := now_ms())}"
                if is_taken(f"127.0.0.1:{ports[1]}", line):
                    said[sensor, (at * 1000 - origin_us) // 1000 // ROUND_MS] = len(said) % 97
            time.sleep(0.1)

    def edit() -> None:
        campus["segments"][1]["sensors"][0]["tags"]["floor"] += "-moved"
        site.campus_file.write_text(json.dumps(campus))
        run("apply", site.campus_file)

    def restore(*options: str) -> None:
        for host in REPLICAS:
            hosts.stop(host)
        for number in 1, 2, 3:
            hosts.restore(number, *options)
        for host in REPLICAS:
            hosts.restart(host)

    wait_until(lambda: is_ready(site), "the old release")
    origin_us = site.status()["campus"]["origin_unix_us"]
    send_for(3)
    time.sleep(1)
    hosts.back_up()
    if trouble == "restore of an earlier lease":
        edit()
        time.sleep(5)
    for host in RELAYS:
        hosts.stop(host)
    send_for(2)
    if trouble == "edit before":
        edit()
    elif trouble in ("restore before", "restore of an earlier lease"):
        restore()
    elif trouble == "retirement":
        run("retire", "--segment", "bus2", "--force")
    send_for(4)

    hosts.install_programs()
    for host in REPLICAS:
        hosts.stop(host)
        if trouble in ("restore before", "restore of an earlier lease") and not has_hosts(old):
            subprocess.run([hosts.programs / "grove", "upgrade", "--accept-loss",
                            "--dir", hosts.folder / host], check=True)
            hosts.interrupted.add(host)  # No conversion is left to interrupt.
    for host in REPLICAS:
        hosts.restart(host)
    send_for(20)
    if trouble in ("edit after", "restore of an earlier lease"):
        edit()
    elif trouble == "restore after":
        restore("--accept-loss")
    send_for(4)
    for host in [*RELAYS, GATEWAY_HOST]:
        hosts.restart(host)
    wait_until(lambda: is_ready(site), "the new release")
    # Until then a restarted gateway with one host takes nothing.
    if trouble == "restore after" or ("restore" in trouble and has_hosts(old)):
        both = re.compile("sensors of bus1, bus2.*(No gateway has reported for bus3|has reported for each)")
        wait_until(lambda: both.search(site.run("status").stdout), "the reports")
        open_gate(site)
    send_for(8)

    end = max(number for _, number in said) + 1
    assert end > round_at(site, now_ms() - 4000)

    def is_final() -> bool:
        if "restore" in trouble:  # Each machine's restore reads only its own log.
            retire_unheard(site)
        return final_below(site) >= end

    wait_until(is_final, "the last readings to be final", timeout_s=90)
    counted = [((row["group"]["floor"].split("-")[0], row["round"]), float(row["sum"]))
               for row in site.results("--final", "--to", end) for _ in range(row["count"])]
    kept = [((row["sensor"], int(row["round"])), float(row["value"]))
            for file in hosts.folder.rglob("undelivered.csv")
            for row in csv.DictReader(file.read_text().split())]
    print(f"\n{trouble}: {len(counted)} readings count, and {len(kept)} are kept")
    assert sorted(counted + kept) == sorted(said.items())
    assert not kept or trouble == "retirement"
    # The old gateway takes none once it hears that its lease is gone.
    assert len(said) > 780 or trouble in ("retirement", "restore of an earlier lease")
