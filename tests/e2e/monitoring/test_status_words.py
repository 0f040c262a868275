"""What the status and the help show before there is anything to measure."""
import re

from clusters import Clusters, Machines
from harness import grove, small_campus, wait_until, with_addresses


def test_a_replica_without_a_log_knows_its_free_space(clusters: Clusters, machines: Machines) -> None:
    site = clusters.prepare(with_addresses(small_campus()))
    site.run("init", site.campus_file)
    machines.start(site.dir / "replicas/1")
    text = wait_until(lambda: site.run("status", check=False).stdout, "the first status")
    assert re.search(r"Disks +replica 1: .* used, [1-9].* free", text), text


def test_the_help_shows_no_largest_number_as_a_default() -> None:
    text = grove("gateway", "--help").stdout
    assert "--spool-readings" in text and not re.search(r"\d{19}", text)
