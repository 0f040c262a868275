"""A gateway on two machines, each of which has only its own bundle."""
import json
import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

from bundle_steps import unpack
from clusters import Clusters, Machines
from fleet import Machine
from gateway_harness import HTTP, Broker, Gateway, final_below, free_port, now_ms, round_at
from gateway_moves import start
from harness import Cluster, Json, own_loopback, wait_until, with_addresses
from mqtt_steps import values
from site_steps import apply, await_round, campus_of, final_rows, pause, present, put

SECOND_COPY = "standing by, as the second copy"
DISMISSAL = "dismissed/a"


def campus_with(*options: object) -> Json:
    """The gateway has a machine of its own, and the site's only relay has another."""
    gateway = {"name": "g", "host": own_loopback(9), "segments": ["a"], "options": [*map(str, options)]}
    return {**with_addresses(campus_of({"a": ["x", "y"]})), "gateways": [gateway]}


def run_bundle(cleanup: ExitStack, site: Cluster, host: str) -> Gateway:
    units = json.loads((site.dir / f"bundles/{host}.bundle").read_text())["units"]
    [(segment, *options)] = [unit["arguments"] for unit in units if unit["program"] == "gateway"]
    return Gateway(cleanup, unpack(site, host), *options, name=host, segment=segment)


def run_both(cleanup: ExitStack, site: Cluster) -> tuple[Gateway, Gateway]:
    first, reserve = (run_bundle(cleanup, site, own_loopback(index)) for index in (9, 3))
    first.logged("serving, with a second copy")
    return first, reserve


def lose(site: Cluster, first: Gateway) -> None:
    first.crash()
    shutil.rmtree(site.dir.with_name(own_loopback(9)))


def final_values(site: Cluster) -> list[float]:
    return [row["mean"] for row in final_rows(site, 0, present(site) + 1)]


def test_hosts_stay_together_until_new_keys_are_installed(cleanup: ExitStack, clusters: Clusters,
                                                          machines: Machines) -> None:
    site = start(clusters, machines, campus_with(*HTTP, "--lateness", 1))
    first, _ = run_both(cleanup, site)
    site.run("rotate", "--all-keys")
    first.logged("keys have been replaced")
    pause(2)  # The relays would bring the new campus within a tenth of that.
    assert "the campus is now at version" not in first.log_file.read_text()
    put(first, x=1)


def test_the_relays_machine_has_what_a_lost_gateway_acknowledged(cleanup: ExitStack, clusters: Clusters,
                                                                 machines: Machines) -> None:
    site = start(clusters, machines, campus_with(*HTTP, "--lateness", 1))
    first, reserve = run_both(cleanup, site)
    put(first, x=1)
    machines.processes["r-a"].kill()
    await_round(site, 2)
    put(first, x=2)
    lose(site, first)
    await_round(site, 2)
    put(reserve, x=3)
    machines.restart("r-a")
    assert final_values(site) == [1, 2, 3]


def test_a_gateway_goes_on_without_the_machine_of_its_reserve_and_only_relay(
        cleanup: ExitStack, clusters: Clusters, machines: Machines) -> None:
    site = start(clusters, machines, campus_with(*HTTP, "--lateness", 1))
    first, reserve = run_both(cleanup, site)
    put(first, x=1)
    machines.processes["r-a"].kill()
    reserve.crash()
    await_round(site, 2)
    put(first, x=2)
    machines.restart("r-a")
    assert final_values(site) == [1, 2]


def test_a_reserve_without_the_broker_delivers_and_leaves_the_backlog_its_rounds(
        cleanup: ExitStack, clusters: Clusters, machines: Machines, tmp_path: Path) -> None:
    def publish(value: int) -> int:
        broker.publish("grove/a/x", json.dumps({"value": value, "ts": (unix_ms := now_ms())}))
        return round_at(site, unix_ms)

    broker = Broker(cleanup, tmp_path)
    site = start(clusters, machines, campus_with("--mqtt", broker.url, "--lateness", 1, "--metrics", 0))
    assert f"{broker.url} is on that machine" in site.run("init", site.campus_file).stdout
    first, reserve = run_both(cleanup, site)
    assert "--mqtt" not in reserve.command
    first.logged("subscribed")
    machines.processes["r-a"].kill()
    publish(1)
    wait_until(lambda: first.metric("spooled_readings"), "the reading to be acknowledged")
    pause(1)
    lose(site, first)
    machines.restart("r-a")
    wait_until(lambda: values(site, "x") == [1], "the reserve to deliver")
    wait_until(lambda: "runs on a reserve that has no inputs" in str(site.status()["problems"]), "the status")
    assert f"{broker.url} is on that machine" in site.run("status").stdout
    queued = publish(2)
    pause(15)
    assert final_below(site) <= queued
    run_bundle(cleanup, site, own_loopback(9)).logged("subscribed")
    assert final_values(site) == [1, 2]


def test_a_reserve_without_the_broker_takes_the_other_inputs(cleanup: ExitStack, clusters: Clusters,
                                                             machines: Machines, tmp_path: Path) -> None:
    broker = Broker(cleanup, tmp_path)
    site = start(clusters, machines, campus_with("--mqtt", broker.url, *HTTP, "--lateness", 1))
    first, reserve = run_both(cleanup, site)
    first.logged("subscribed")
    put(first, x=1)
    lose(site, first)
    await_round(site, 2)
    broker.publish("grove/a/x", json.dumps({"value": 2, "ts": now_ms()}))
    await_round(site, 2)
    put(reserve, x=3)
    run_bundle(cleanup, site, own_loopback(9)).logged("subscribed")
    assert final_values(site) == [1, 2, 3]


def test_the_journal_waits_for_new_hosts_if_all_its_own_are_dismissed(cleanup: ExitStack, clusters: Clusters,
                                                                      machines: Machines) -> None:
    def on(*indexes: int) -> Json:
        campus = campus_with(*HTTP, "--lateness", 600)
        del campus["gateways"][0]["host"]
        campus["gateways"][0]["hosts"] = [own_loopback(index) for index in indexes]
        return campus

    site = start(clusters, machines, on(5, 6))
    former = {index: run_bundle(cleanup, site, own_loopback(index)) for index in (5, 6)}
    for gateway in former.values():
        put(gateway, y=1)
        await_round(site, 1)
    late_ms = now_ms()
    apply(site, on(7, 8))
    for index, gateway in sorted(former.items(), key=lambda one: SECOND_COPY in one[1].log_file.read_text()):
        mark = site.dir.with_name(own_loopback(index)) / DISMISSAL
        mark.parent.mkdir(exist_ok=True)
        mark.touch()
        gateway.process.send_signal(signal.SIGUSR1)
    wait_until(lambda: any(one.process.poll() == 0 for one in former.values()), "one host to leave")
    pause(2)
    successor = run_bundle(cleanup, site, own_loopback(7))
    # Until then a former host may answer for it, just before it hands over.
    assert [one.process.wait(30) for one in former.values()] == [0, 0]
    wait_until(lambda: successor.request("/ready")[0] == 200, "the successor")
    assert successor.write(f"x value=2 {late_ms}") == 204


def test_hosts_are_installed_replaced_rekeyed_and_removed(cleanup: ExitStack, clusters: Clusters,
                                                          package: Path, tmp_path: Path) -> None:
    center, one, two = hosts = [own_loopback(index) for index in range(3)]
    fleet = {host: Machine(cleanup, tmp_path / host) for host in hosts}
    site, broker = clusters.prepare(), Broker(cleanup, tmp_path)
    campus = {**campus_of({"a": ["x"]}), "addresses": {"collector": center, "r-a": f"{center}:{free_port()}"}}

    def on(*names: str) -> Json:
        options = ["--mqtt", broker.url, "--lateness", 1]
        return {**campus, "gateways": [{"name": "g", "hosts": names, "segments": ["a"], "options": options}]}

    def install(*order: str) -> None:
        for host in order:
            fleet[host].run("grove", "install", "-", stdin=(site.dir / f"bundles/{host}.bundle").read_text())

    def await_log(host: str, text: str) -> None:
        wait_until(lambda: text in fleet[host].run("journalctl", "--unit=grove-gateway@g").stdout, text)

    def count(value: int) -> None:
        broker.publish("grove/a/x", json.dumps({"value": value, "ts": now_ms()}))
        wait_until(lambda: value in values(site, "x"), f"{value} to count")
        await_round(site, 1)

    for machine in fleet.values():
        shutil.copy(package, machine.root / "var/cache/grove.deb")
        machine.run("dpkg", "--install", "/var/cache/grove.deb")
    site.campus_file.write_text(json.dumps(on(one, two)))
    site.run("init", site.campus_file, "--replicas", 1)
    install(center, two, one)
    site.first_status()
    await_log(two, SECOND_COPY)
    await_log(one, "subscribed")
    count(1)

    apply(site, on(center, two))
    install(one, center, two)
    count(2)
    await_log(center, "serving, with a second copy")
    wait_until(lambda: not fleet[one].units(), "the former host to end")
    site.run("rotate", "--all-keys")
    install(two, center)
    count(3)

    apply(site, {**campus, "gateways": []})
    install(center, two)
    wait_until(lambda: not fleet[two].units() and len(fleet[center].units()) == 2, "both hosts to end")
    assert [row["mean"] for row in site.results() if row["count"]] == [1, 2, 3]
    assert site.status()["sensors"]["expected"] == 0


def test_a_machine_with_two_names_is_not_its_own_reserve(clusters: Clusters, package: Path,
                                                         tmp_path: Path) -> None:
    center, relay, named = [own_loopback(index) for index in range(3)]
    site = clusters.prepare()
    site.campus_file.write_text(json.dumps({
        **campus_of({"a": ["x"]}), "addresses": {"collector": center, "r-a": f"{relay}:{free_port()}"},
        "gateways": [{"name": "g", "host": named, "segments": ["a"], "options": ["--influx", 0]}]}))
    site.run("init", site.campus_file, "--replicas", 1)
    for first, second in (named, relay), (relay, named):
        with ExitStack() as own:
            machine = Machine(own, tmp_path / first)
            shutil.copy(package, machine.root / "var/cache/grove.deb")
            machine.run("dpkg", "--install", "/var/cache/grove.deb")
            machine.run("grove", "install", "-", stdin=(site.dir / f"bundles/{first}.bundle").read_text())
            done = machine.run("grove", "install", "-", check=False,
                               stdin=(site.dir / f"bundles/{second}.bundle").read_text())
            assert done.returncode != 0 and "gateway g has one copy" in done.stderr
            assert "--reserve" not in machine.run("cat", "/etc/grove/gateway-g.conf").stdout


def test_a_host_goes_on_while_only_its_reserve_has_the_new_keys(cleanup: ExitStack, clusters: Clusters,
                                                                machines: Machines, tmp_path: Path) -> None:
    def install(host: str, gateway: Gateway) -> None:
        unpack(site, host)
        gateway.process.send_signal(signal.SIGHUP)

    aliases = tmp_path / "aliases.csv"
    aliases.write_text("name,sensor\nother,x\n")
    site = start(clusters, machines, campus_with(*HTTP, "--lateness", 1, "--aliases", aliases))
    first, reserve = run_both(cleanup, site)
    assert "--influx" not in reserve.command
    put(first, x=1)
    site.run("rotate", "a")
    install(own_loopback(3), reserve)
    first.logged(r"(?s)with a second copy.*\] serving\n")
    put(first, x=2)
    install(own_loopback(9), first)
    first.logged(r"(?s)with a second copy.*\] serving\n.*with a second copy")
    assert final_values(site) == [1, 2]
