"""Members whose disks may be old wait for a spare, which the status names and only a person gives up."""
import shutil
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import Gateway, now_ms, readable
from harness import Cluster, wait_until
from journal_copies import final_count, host, leave_alone, pair
from site_steps import put, retire_unheard


def await_word_of(spare: Gateway, site: Cluster) -> None:
    address = spare.command[spare.command.index("--copy-address") + 1]
    wait_until(lambda: f"its spare at {address}" in site.run("status", check=False).stdout, "its name")


def test_an_only_member_that_reboots_waits_for_its_spare(cleanup: ExitStack, clusters: Clusters) -> None:
    site, first, second = pair(cleanup, clusters)
    leave_alone(first, second)
    put(first, n0=1)
    first.crash()
    (site.dir.with_name("first") / "served").unlink()
    first.start()
    await_word_of(second, site)
    wait_until(lambda: "Rounds wait for" in site.run("status", check=False).stdout, "the rounds to wait")
    advice = site.run("status", "--json", check=False).stdout
    assert "loses nothing" in advice and "One of its two machines is in reach" in advice
    assert "gives up every reading" not in advice
    assert first.write(f"n1 value=1 {now_ms()}") == 503
    assert "copy that is left" in site.run("retire", "--segment", "s").stdout
    put(first, n1=1)
    assert final_count(site) == 2


def test_two_members_that_restart_across_a_restore_name_their_spare(cleanup: ExitStack, clusters: Clusters,
                                                                    tmp_path: Path) -> None:
    site, first, second = pair(cleanup, clusters)
    spare = host(cleanup, site, "third")
    spare.logged("as a spare")
    for name in "first", "second":
        record = site.dir.with_name(name) / "host"
        wait_until(lambda: str(spare.command[-1]).encode() in record.read_bytes(), "the spare to be listed")
    site.run("backup", tmp_path / "backup")
    put(first, n0=1)
    for gateway in spare, second, first:
        gateway.crash()
    site.fault("kill", "collector-1")
    shutil.rmtree(site.dir / "data/collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    first.start()
    second.start()
    await_word_of(spare, site)
    site.run("retire", "--segment", "s")
    put(first, n1=1)

    def has_both() -> bool:
        retire_unheard(site)
        return readable(site) == 2

    wait_until(has_both, "both readings")


def test_a_host_that_restarts_just_as_the_other_is_lost_waits_for_a_person(cleanup: ExitStack,
                                                                           clusters: Clusters) -> None:
    site, first, second = pair(cleanup, clusters)
    put(first, n0=1)
    site.fault("kill", "collector-1")  # So that neither goes on alone.
    second.crash()
    first.crash()
    site.fault("start", "collector-1")
    second.start()
    wait_until(lambda: "A copy is left" in site.run("status", check=False).stdout, "the advice")
    assert second.write(f"n1 value=1 {now_ms()}") == 503
    site.run("retire", "--segment", "s")
    put(second, n1=1)
    assert final_count(site) == 2
