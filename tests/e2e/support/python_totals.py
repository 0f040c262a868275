"""What a Python sender's readings add up to."""
from decimal import Decimal

from grove_client import Query, Reader
from harness import Cluster, sensor_names, small_campus

SENSORS = sensor_names(small_campus())
PATIENCE_S = 60


def final_totals(cluster: Cluster, end: int) -> dict[int, tuple[int, object]]:
    """The campus's count and sum in each round before `end` that has a reading, once they are final."""
    query = Query(to_round=end, group_by=(), final_only=True)
    totals: dict[int, tuple[int, object]] = {}
    for update in Reader.of(cluster.dir).follow(query, patience_s=PATIENCE_S):
        if count := sum(row.count for row in update.rows):
            totals[update.rows[0].round] = (count, sum((row.sum for row in update.rows), Decimal()))
    return totals
