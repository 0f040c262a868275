"""The status names each node's release."""
import shutil
from pathlib import Path

from clusters import Clusters, Machines
from harness import GROVE, grove, small_campus, wait_until, with_addresses


def test_nodes_of_another_release_are_named(clusters: Clusters, machines: Machines, tmp_path: Path) -> None:
    release = grove("--version").stdout.split()[1]
    later = "9" + release[1:]
    site = clusters.prepare(with_addresses(small_campus()))
    site.run("init", site.campus_file)
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)
    site.first_status()

    def relays_by_release() -> dict[str, list[str]]:
        status = site.status() if site.run("status", check=False).stdout else {}
        return {one["release"]: one["names"] for one in status.get("relays", {}).get("releases", [])}

    def upgrade(node: str, program: str) -> None:
        copy = Path(shutil.copy(GROVE.with_name(program), tmp_path))
        copy.write_bytes(copy.read_bytes().replace(f"{release}\0".encode(), f"{later}\0".encode()))
        machines.restart(node, copy)

    site.send_and_check(range(3))
    wait_until(lambda: relays_by_release() == {release: ["f1", "f2", "f3"]}, "one release")
    upgrade("f2", "grove-relay")
    upgrade("3", "grove-collector")
    wait_until(lambda: relays_by_release() == {release: ["f1", "f3"], later: ["f2"]}, "two releases")
    wait_until(lambda: [one.get("release") for one in site.status()["replica"]["replicas"]]
               == [release, release, later], "the replica's release")
    text = site.run("status").stdout
    assert f"Releases  2 relays of {release}: f1, f3\n" in text
    assert f"1 relay of {later}: f2\n" in text and f", release {later}" in text
    site.send_and_check(range(3, 6))
