"""One site's way over a thin link is its own trouble."""
import re

from clusters import Clusters
from harness import wait_until
from site_steps import campus_of


def test_a_detour_slows_no_other_site_after_an_election(clusters: Clusters) -> None:
    campus = campus_of({"far": [f"far{index}" for index in range(200)], "near": ["near"]}, 25)
    campus["relays"].append("spare")
    campus["links"].append({"a": "spare", "b": "collector", "mbps": 0.064})
    campus["segments"][0]["relays"].append("spare")
    site = clusters.up(campus)

    def has_ordered_a_wide_window() -> bool:
        log = (site.dir / "logs" / f"{site.leader()}.log").read_text()
        orders = re.findall(r"(\d+) links down.* window (\d+) rounds", log)
        return bool(orders) and orders[-1][0] == "1" and int(orders[-1][1]) > 1000

    site.fault("kill", "r-far")
    wait_until(has_ordered_a_wide_window, "the detour")
    site.fault("kill", site.leader())
    wait_until(has_ordered_a_wide_window, "the new leader to plan for the healthy site")
