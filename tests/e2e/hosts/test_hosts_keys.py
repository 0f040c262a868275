"""A host gets a copy only with the keys of all of its gateway's segments."""
import shutil
from contextlib import ExitStack

from clusters import Clusters
from host_keys import CAMPUS, is_refused, without_second_key
from second_hosts import SECOND_COPY, host
from site_steps import put


def test_a_host_gets_a_copy_once_it_has_all_keys(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    partial = without_second_key(site)
    first = host(cleanup, site, "first", "s*", "--name", "g").fully_ready()
    put(first, y=1)
    second = host(cleanup, partial, "second", "s1", "--name", "g")
    assert is_refused(second, by=first)
    put(first, y=2)
    assert not list(site.dir.with_name("second").glob("journal/*.records"))
    shutil.copytree(site.dir / "segments/s2", partial.dir / "segments/s2")
    second.logged(SECOND_COPY)


def test_another_key_under_the_segments_name_does_not_pass(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    partial = without_second_key(site)
    shutil.copytree(partial.dir / "segments/s1", partial.dir / "segments/s2")
    first = host(cleanup, site, "first", "s*", "--name", "g").fully_ready()
    assert is_refused(host(cleanup, partial, "second", "s1", "--name", "g"), by=first)


def test_a_member_returns_while_a_new_key_has_reached_only_the_other(cleanup: ExitStack,
                                                                     clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    behind = without_second_key(site)
    shutil.copytree(site.dir / "segments/s2", behind.dir / "segments/s2")
    first = host(cleanup, site, "first", "s*", "--name", "g").fully_ready()
    second = host(cleanup, behind, "second", "s*", "--name", "g")
    second.logged(SECOND_COPY)
    first.logged("with a second copy")
    site.run("rotate", "s2")
    second.crash()
    first.logged("(?s)with a second copy.*serving\n")
    second.start()
    assert not is_refused(second, by=first)


def test_a_gateway_gains_a_segment_whose_key_has_reached_one_host(cleanup: ExitStack,
                                                                  clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    put(host(cleanup, without_second_key(site), "first", "s1", "--name", "g").ready(), x=1)
    put(host(cleanup, site, "second", "s*", "--name", "g").fully_ready(), y=1)
