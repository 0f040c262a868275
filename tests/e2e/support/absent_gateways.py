"""A gateway with held sensors that is away from its broker."""
import itertools
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import Broker
from harness import wait_until
from payload_harness import Site
from site_steps import present

PROBES = (f"probe{number}" for number in itertools.count())  # No sensors, so they are refused at once.


def held_site(cleanup: ExitStack, clusters: Clusters, *names: str) -> Site:
    return Site(cleanup, clusters, {"temperature": list(names)}, hold_s=3600)


def await_value(site: Site, sensor: str, value: int) -> int:
    """Returns its first round."""
    def rounds() -> list[int]:
        return [row["round"] for row in site.rows()
                if (row["group"]["sensor"], row["mean"]) == (sensor, value)]
    wait_until(rounds, f"{value} of {sensor}")
    return min(rounds())


def await_watch(site: Site, broker: Broker) -> int:
    """Returns a round until which the gateway knows that it has heard all. That takes a round trip."""
    watched = present(site.cluster)
    for name in next(PROBES), next(PROBES):
        broker.publish(f"site/{name}", 1)
        wait_until(lambda: any(line["sensor"] == name for line in site.gateway.verdicts()), name)
    return watched
