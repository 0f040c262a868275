"""Gateways that have only the files of their bundles."""
from clusters import Clusters, Machines
from harness import Cluster, Json, own_loopback, wait_until
from site_steps import campus_of

SENSORS = {"north": ["north-x", "north-y"], "south": ["south-x"]}


def estate(sensors: dict[str, list[str]] = SENSORS, **gateways: list[str]) -> Json:
    campus = campus_of(sensors)
    nodes = ["collector", *campus["relays"]]
    return {**campus, "addresses": {name: own_loopback(index) for index, name in enumerate(nodes)},
            "gateways": [{"name": host, "host": host, "segments": segments, "options": []}
                         for host, segments in (gateways or {"one": ["north*"], "two": ["south"]}).items()]}


def start(clusters: Clusters, machines: Machines, campus: Json) -> Cluster:
    site = clusters.prepare(campus)
    site.run("init", site.campus_file, "--replicas", 1)
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)
    site.first_status()
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica")
    return site
