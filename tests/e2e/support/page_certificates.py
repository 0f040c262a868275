"""A deployment whose page is served over TLS."""
from clusters import Clusters, Machines
from gateway_harness import free_port
from harness import Cluster, own_loopback, small_campus


def started(clusters: Clusters, machines: Machines, host: str) -> Cluster:
    addresses = {"collector": f"{host}:{free_port()}", "f1": own_loopback(1)}
    site = clusters.prepare({**small_campus(floors=1), "addresses": addresses})
    site.run("init", site.campus_file, "--replicas", 1)
    for folder in "replicas/1", "relays/f1":
        machines.start(site.dir / folder)
    site.first_status()
    site.send_and_check(range(2))
    return site
