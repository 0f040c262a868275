"""A gateway that holds the values which it reads from a broker."""
import signal
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import Broker, Gateway
from harness import wait_until
from payload_harness import Site

TAG = "plant.edge.t"


def stop(gateway: Gateway) -> None:
    gateway.process.send_signal(signal.SIGTERM)
    assert gateway.process.wait(30) == 0


def held_site(cleanup: ExitStack, clusters: Clusters, sensor: str) -> Site:
    return Site(cleanup, clusters, {"temperature": [sensor, "witness"]}, hold_s=3600)


def is_held(site: Site, broker: Broker, sensor: str, witness_topic: str = "site/witness",
            mark: int = 1) -> bool:
    """Whether it counts a few rounds after all that was published so far. Each call needs a new mark."""
    def marked_rounds() -> list[int]:
        return sorted(row["round"] for row in site.rows()
                      if row["group"]["sensor"] == "witness" and float(row["sum"]) == mark)

    broker.publish(witness_topic, mark)
    wait_until(lambda: len(marked_rounds()) > 6, "the witness to be held")
    return marked_rounds()[4] in site.rounds(sensor)
