"""A restore after which the campus with a gateway's only segment is lost for good."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import final_below
from gateway_steps import serving
from harness import wait_until
from second_hosts import host
from site_steps import apply, campus_of, end, pause, present, put


def test_a_person_can_end_the_wait_for_a_gateway_whose_segment_is_lost(cleanup: ExitStack, clusters: Clusters,
                                                                       tmp_path: Path) -> None:
    campus = campus_of({"s": ["x"]})
    site = clusters.up(campus, "--replicas", 1)
    old = serving(host(cleanup, site, "old", "s"))
    site.run("backup", tmp_path / "backup")
    numbered = (site.dir / "campus.numbered").read_bytes()
    added = {**campus_of({"u": ["y"]})["segments"][0], "relays": ["r-s"]}
    apply(site, {**campus, "segments": [*campus["segments"], added]})
    new = serving(host(cleanup, site, "new", "u"))
    put(new, y=1)
    site.fault("wipe", "collector-1")
    for gateway in old, new:
        end(gateway)
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    for gateway in old, new:
        gateway.start()
    pause(8)
    end(new)
    (site.dir / "campus.numbered").write_bytes(numbered)
    campus["links"][0]["mbps"] = 90
    apply(site, campus)
    site.run("retire", "--unheard")
    last = present(site)
    wait_until(lambda: final_below(site) > last, "rounds to become final", 45)
