"""No host discards the last copy of an acknowledged reading, and damage costs only time."""
import shutil
import signal
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import Gateway, final_below, now_ms, readable
from harness import Cluster, wait_until
from journal_copies import NAMES, final_count, flip_bit, host, leave_alone, pair
from site_steps import campus_of, pause, present, put


def acknowledge_unsent(site: Cluster, gateway: Gateway) -> None:
    site.fault("kill", "r-s")
    for name in NAMES:
        put(gateway, **{name: 1})


def listed(site: Cluster, name: str) -> list[str]:
    file = site.dir.with_name(name) / "undelivered.csv"
    wait_until(file.exists, "the list")
    return sorted(line.split(",")[1] for line in file.read_text().splitlines()[1:])


def test_a_retirement_goes_on_from_a_former_members_copy(cleanup: ExitStack, clusters: Clusters) -> None:
    site, first, second = pair(cleanup, clusters)
    acknowledge_unsent(site, first)
    leave_alone(first, second)
    first.crash()
    site.fault("start", "r-s")
    second.start()
    second.logged("does not answer")
    assert "copy that is left" in site.run("retire", "--segment", "s").stdout
    assert final_count(site) == len(NAMES)


def test_a_former_member_that_is_behind_the_log_lists_its_readings(cleanup: ExitStack,
                                                                   clusters: Clusters) -> None:
    site, first, second = pair(cleanup, clusters)
    acknowledge_unsent(site, first)
    leave_alone(first, second)
    left_in = present(site)
    site.fault("start", "r-s")
    wait_until(lambda: readable(site) == len(NAMES), "the readings")
    wait_until(lambda: final_below(site) > left_in + 1, "a seal that the second copy lacks")
    first.crash()
    second.start()
    second.logged("does not answer")
    assert "copy that is left" not in site.run("retire", "--segment", "s").stdout
    assert listed(site, "second") == sorted(NAMES)
    put(second.ready(), n0=1)
    assert final_count(site) == len(NAMES) + 1


def test_a_spares_copy_goes_before_an_old_disk(cleanup: ExitStack, clusters: Clusters) -> None:
    site, first, second = pair(cleanup, clusters)
    leave_alone(first, second)
    site.fault("kill", "collector-1")
    second.start()
    journal, old = site.dir.with_name("first") / "journal", site.dir.with_name("old")
    site.fault("kill", "r-s")
    put(first, n0=1)
    first.process.send_signal(signal.SIGSTOP)
    shutil.copytree(journal, old)
    first.process.send_signal(signal.SIGCONT)
    for name in NAMES[1:]:
        put(first, **{name: 1})
    records = max(journal.glob("*.records"))
    size = records.stat().st_size
    wait_until(lambda: (site.dir.with_name("second") / "journal" / records.name).stat().st_size >= size,
               "the spare to catch up")
    first.crash()
    shutil.rmtree(journal)
    old.rename(journal)
    journal.with_name("served").unlink()
    site.fault("start", "collector-1")
    site.fault("start", "r-s")
    first.start()
    assert first.process.wait(30) == 1
    site.run("retire", "--segment", "s")
    assert final_count(site) == len(NAMES)


def test_a_retired_pair_acknowledges_nothing_and_both_hosts_list_its_readings(cleanup: ExitStack,
                                                                              clusters: Clusters) -> None:
    site, first, second = pair(cleanup, clusters)
    acknowledge_unsent(site, first)
    first.crash()
    second.crash()
    site.run("retire", "--segment", "s")
    site.fault("kill", "collector-1")
    first.start()
    second.start()
    for gateway in first, second:
        gateway.url()
    pause(3)
    assert [gateway.write(f"n0 value=2 {now_ms()}") for gateway in (first, second)] == [503, 503]
    site.fault("start", "collector-1")
    site.fault("start", "r-s")
    assert listed(site, "first") == listed(site, "second") == sorted(NAMES)


def test_two_copies_that_are_damaged_in_different_records_are_pieced_together(cleanup: ExitStack,
                                                                              clusters: Clusters) -> None:
    site, first, second = pair(cleanup, clusters)
    acknowledge_unsent(site, first)
    first.crash()
    second.crash()
    for name, share in ("first", 0.6), ("second", 0.8):
        flip_bit(max(site.dir.with_name(name).glob("journal/*.records")), share)
    site.fault("start", "r-s")
    first.start()
    second.start()
    assert final_count(site) == len(NAMES)


@pytest.mark.parametrize("file", ["host", "identity"])
def test_damage_to_a_small_file_costs_nothing(cleanup: ExitStack, clusters: Clusters, file: str) -> None:
    site = clusters.up(campus_of({"s": NAMES}), "--replicas", 1)
    gateway = host(cleanup, site, "first").ready()
    acknowledge_unsent(site, gateway)
    path = site.dir.with_name("first") / file
    for content in b"", bytes(40), b"\x0b" + path.read_bytes()[1:], path.read_bytes()[:-1] + b"\1":
        gateway.crash()
        path.write_bytes(content)
        gateway.start()
        gateway.logged("serving")
    site.fault("start", "r-s")
    assert final_count(site) == len(NAMES)


def test_copies_that_are_damaged_in_the_same_record_are_spliced(
        cleanup: ExitStack, clusters: Clusters) -> None:
    site, first, second = pair(cleanup, clusters)
    acknowledge_unsent(site, first)
    first.crash()
    second.crash()
    files = [max(site.dir.with_name(name).glob("journal/*.records")) for name in ("first", "second")]
    offset = files[0].stat().st_size * 6 // 10
    for shift, file in enumerate(files):
        flip_bit(file, (offset + shift + 0.5) / file.stat().st_size)
    site.fault("start", "r-s")
    first.start()
    second.start()
    assert final_count(site) == len(NAMES)
