"""No host gets a segment's readings without its key, and keys that differ for a while stop no intake."""
import re
import shutil
import signal
from contextlib import ExitStack
from dataclasses import replace

from clusters import Clusters
from gateway_harness import Broker, Gateway, free_port, now_ms
from harness import Cluster, wait_until
from mqtt_steps import values
from second_hosts import SECOND_COPY, host, takes
from site_steps import apply, campus_of, end, pause, put

CAMPUS = campus_of({"s1": ["x"], "s2": ["y"]})
REFUSAL = "lacks the key of segment s2"
ALONE_AGAIN = "(?s)with a second copy.*serving\n"


def other_machine(site: Cluster) -> Cluster:
    """It has the keys that the site has now."""
    other = replace(site, dir=site.dir.with_name("other"))
    shutil.copytree(site.dir, other.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    return other


def without_second_key(site: Cluster) -> Cluster:
    other = other_machine(site)
    shutil.rmtree(other.dir / "segments/s2")
    return other


def install_second_key(site: Cluster, other: Cluster) -> None:
    shutil.copytree(site.dir / "segments/s2", other.dir / "segments/s2", dirs_exist_ok=True)


def is_refused(newcomer: Gateway, by: Gateway) -> bool:
    wait_until(lambda: REFUSAL in by.log_file.read_text() or SECOND_COPY in newcomer.log_file.read_text(),
               "the hosts to meet")
    return SECOND_COPY not in newcomer.log_file.read_text()


def copy_size(site: Cluster, name: str) -> int:
    """Files are filled with zeros ahead of their records."""
    files = site.dir.with_name(name).glob("journal/*.records")
    return sum(len(file.read_bytes().rstrip(b"\0")) for file in files)


def await_problem(site: Cluster, words: str) -> None:
    wait_until(lambda: words in str(site.status()["problems"]), words)


def test_a_host_gets_a_copy_once_it_has_all_keys(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    other = without_second_key(site)
    first = host(cleanup, site, "first", "s*", "--name", "g").fully_ready()
    put(first, y=1)
    second = host(cleanup, other, "second", "s1", "--name", "g")
    assert is_refused(second, by=first)
    put(first, y=2)
    await_problem(site, "whose keys differ")
    assert copy_size(site, "second") == 0
    assert second.write(f"x value=1 {now_ms()}") == 503
    install_second_key(site, other)
    second.logged(SECOND_COPY)


def test_another_key_under_the_segments_name_does_not_pass(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    other = without_second_key(site)
    shutil.copytree(other.dir / "segments/s1", other.dir / "segments/s2")
    first = host(cleanup, site, "first", "s*", "--name", "g").fully_ready()
    assert is_refused(host(cleanup, other, "second", "s1", "--name", "g"), by=first)


def test_a_gateway_gains_a_segment_once_each_host_with_a_copy_has_its_key(
        cleanup: ExitStack, clusters: Clusters, broker: Broker) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    other = without_second_key(site)
    inputs = "--name", "g", "--mqtt", broker.url, "--topic", "site/#", "--mqtt-client-id", "g"
    put(host(cleanup, other, "first", "s1", *inputs).ready(), x=1)
    second = host(cleanup, site, "second", "s*", *inputs)
    wait_until(lambda: REFUSAL in str(site.status()["problems"]) or "s2: the collector granted"
               in second.log_file.read_text(), "the second host to lead")
    second.logged("subscribed")
    broker.publish("site/y", f"7 {now_ms()}")
    assert second.write(f"y value=1 {now_ms() + 20_000}") == 503
    put(second, x=2)
    assert "s2: the collector granted" not in second.log_file.read_text()
    install_second_key(site, other)
    wait_until(lambda: takes(second, "y"), "the segment to be served")
    wait_until(lambda: 7 in values(site, "y"), "the broker's reading")
    assert "serving\n" not in second.log_file.read_text().partition("with a second copy")[2]


def test_an_edit_that_adds_a_segment_costs_no_copy_while_a_host_lacks_its_key(cleanup: ExitStack,
                                                                              clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s1": ["x"]}), "--replicas", 1)
    other = other_machine(site)
    first = host(cleanup, site, "first", "s*", "--name", "g").ready()
    host(cleanup, other, "second", "s*", "--name", "g")
    first.logged("with a second copy")
    apply(site, CAMPUS)
    await_problem(site, "does not serve the segment s2 yet")
    put(first, x=1)
    install_second_key(site, other)
    wait_until(lambda: takes(first, "y"), "the segment to be served")
    assert not re.search(ALONE_AGAIN, first.log_file.read_text())


def test_a_standby_passes_on_no_reading_whose_key_its_primary_lacks(cleanup: ExitStack,
                                                                    clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    first = host(cleanup, without_second_key(site), "first", "s1", "--name", "g").ready()
    reserve = host(cleanup, site, "reserve", "s*", "--name", "g", "--reserve")
    reserve.logged(SECOND_COPY)
    assert reserve.write(f"y value=1 {now_ms()}") == 503
    put(reserve, x=1)
    assert "unknown_sensor" not in first.verdict_file.read_text()


def test_a_member_with_a_replaced_key_gets_nothing_more_until_it_has_the_new_one(cleanup: ExitStack,
                                                                                 clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    behind = other_machine(site)
    first = host(cleanup, site, "first", "s*", "--name", "g").fully_ready()
    second = host(cleanup, behind, "second", "s*", "--name", "g")
    first.logged("with a second copy")
    site.run("rotate", "s2")
    first.logged(REFUSAL)
    # Two members that have lost each other both ask to go on alone, and either may be the quicker.
    second.process.send_signal(signal.SIGSTOP)
    try:
        first.logged(ALONE_AGAIN)
    finally:
        second.process.send_signal(signal.SIGCONT)
    second.logged("standing by for a gateway that does not answer")
    size = copy_size(site, "second")
    put(first, x=1, y=1)
    assert copy_size(site, "second") == size
    install_second_key(site, behind)
    second.process.send_signal(signal.SIGHUP)
    first.logged(ALONE_AGAIN + ".*with a second copy")


def test_intake_survives_a_restart_between_two_installs(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    behind = other_machine(site)
    first = host(cleanup, behind, "first", "s*", "--name", "g").fully_ready()
    Gateway(cleanup, site, "--reserve", "--name", "g", "--spool", site.dir.with_name("reserve"),
            name="reserve", segment="s*")
    first.logged("with a second copy")
    end(first)
    site.run("rotate", "s2")
    first.start()
    wait_until(lambda: takes(first, "x"), "a reading to be taken")


def test_a_restarted_host_serves_beside_a_spare_that_lacks_a_new_key(cleanup: ExitStack,
                                                                     clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    behind = other_machine(site)
    options = "s*", "--name", "g", "--copy-address"
    first = host(cleanup, site, "first", *options, f"127.0.0.1:{free_port()}").fully_ready()
    second = host(cleanup, behind, "second", *options, f"127.0.0.1:{free_port()}")
    second.logged(SECOND_COPY)
    first.logged("with a second copy")
    site.run("rotate", "s2")
    second.crash()
    first.logged(ALONE_AGAIN)
    pause(2)
    put(first, x=1)
    for relay in "r-s1", "r-s2":
        site.fault("kill", relay)
    first.crash()
    pause(12)  # After a longer absence than 10 s, a host must hear its spare.
    first.start()
    second.start()
    wait_until(lambda: takes(first, "x"), "a reading to be taken", 20)
