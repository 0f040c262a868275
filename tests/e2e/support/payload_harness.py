"""A gateway on a campus in which each sensor is a series, so that results show what each was read as."""
from contextlib import ExitStack
from decimal import Decimal
from typing import Any, Optional

from clusters import Clusters
from gateway_harness import Gateway
from harness import Json, small_campus, wait_until

ROUND_US = 500_000
METRICS = [
    {"name": "temperature", "unit": "degC", "min": -40, "max": 125, "resolution": 0.01},
    {"name": "power", "unit": "W", "min": 0, "max": 100_000, "resolution": 0.1},
    {"name": "energy", "unit": "Wh", "min": 0, "max": 100_000, "resolution": 1},
    {"name": "occupancy", "min": 0, "max": 1, "resolution": 1},
]


class Site:
    def __init__(self, cleanup: ExitStack, clusters: Clusters, by_metric: dict[str, list[str]],
                 **of_sensors: Any) -> None:
        campus: Json = {**small_campus(floors=1), "metrics": METRICS, "group_by": ["sensor"],
                        "round_ms": ROUND_US // 1000}
        campus["segments"][0]["sensors"] = [
            {"name": name, "metric": metric, "tags": {"sensor": name}, **of_sensors}
            for metric, names in by_metric.items() for name in names]
        self.cleanup = cleanup
        self.cluster = clusters.up(campus, "--replicas", 1)

    def start(self, *options: object) -> None:
        self.gateway = Gateway(self.cleanup, self.cluster, "--lateness", 10, *options).ready()

    def rows(self) -> list[Json]:
        return [row for row in self.cluster.results() if row["count"] > 0]

    def expect(self, sums: dict[str, str], readings: Optional[int] = None) -> dict[str, Json]:
        """Checks each sensor's sum over all rounds. Returns the refusals by sensor."""
        count = readings or len(sums)
        wait_until(lambda: sum(line["verdict"] == "saved" for line in self.gateway.verdicts()) >= count,
                   f"{count} saved readings")
        wait_until(lambda: len(self.rows()) >= count, f"{count} results")
        found: dict[str, Decimal] = {}
        for row in self.rows():
            sensor = row["group"]["sensor"]
            found[sensor] = found.get(sensor, Decimal(0)) + Decimal(row["sum"])
        assert found == {sensor: Decimal(total) for sensor, total in sums.items()}
        return {line["sensor"]: line for line in self.gateway.verdicts() if line["verdict"] != "saved"}

    def rounds(self, sensor: str) -> list[int]:
        return [row["round"] for row in self.rows() if row["group"]["sensor"] == sensor]

    def round_at(self, unix_time: float) -> int:
        origin_us: int = self.cluster.status()["campus"]["origin_unix_us"]
        return (round(unix_time * 1e6) - origin_us) // ROUND_US
