"""undelivered.csv has one row for each sensor and time."""
import csv
from contextlib import ExitStack

from clusters import Clusters
from journal_copies import NAMES, await_list, host, lose_bytes
from site_steps import campus_of, put


def test_a_held_value_from_before_lost_bytes_is_listed_once(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": NAMES}, metric={"hold_s": 60}), "--replicas", 1)
    gateway = host(cleanup, site, "first").ready()
    lose_bytes(site, {"first": gateway})
    site.run("retire", "--segment", "s")
    gateway.start()
    await_list(site, "first")
    put(gateway.ready(), n0=2)
    rows = (site.dir.with_name("first") / "undelivered.csv").read_text().splitlines()
    cells = [(row["sensor"], row["time"]) for row in csv.DictReader(rows)]
    assert cells and len(cells) == len(set(cells))
