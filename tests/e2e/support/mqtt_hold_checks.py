"""Tells whether a broker's value is still held."""
from harness import Cluster
from site_steps import await_round, final_rows


def is_held(site: Cluster, sensor: str) -> bool:
    last = await_round(site, 20)
    return bool(final_rows(site, last - 1, last, "--tag", f"id={sensor}"))
