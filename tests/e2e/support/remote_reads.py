"""Requests of Prometheus's remote read."""
from datetime import datetime, timezone

from harness import Cluster, Json

ORIGIN = int(datetime(2016, 1, 1, tzinfo=timezone.utc).timestamp())
HOUR, DAY = 3600, 86400


def remote_read(cluster: Cluster) -> Json:
    return {"remote_read": [{"url": f"{url}/api/v1/read", "read_recent": True} for url in cluster.api_urls()]}
