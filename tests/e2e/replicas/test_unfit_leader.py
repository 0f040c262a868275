"""A leader that cannot do its work hands it to a replica that can."""
from clusters import Clusters
from harness import small_campus, wait_until
from replica_checks import save


def test_a_leader_that_is_cut_off_from_the_relays_steps_down(clusters: Clusters) -> None:
    site = clusters.up(small_campus(floors=2), "--links", "kernel")
    save(site, range(5))
    leader = site.leader()
    for relay in "f1", "f2":
        site.fault("cut", leader, relay)
    wait_until(lambda: site.leader() != leader, "another leader")
    save(site, range(5, 10))
