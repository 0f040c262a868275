"""Whatever the values do, their coding on a thin segment loses nothing."""
import random
from typing import Callable

import pytest

from clusters import Clusters
from harness import small_campus

ROUNDS = 900
SENSORS = 7
TOPS = {"switch": 1, "narrow": 16_500, "word": 65_535, "huge": 2**53}
chance = random.Random(1)

SHAPES: dict[str, Callable[[int, int], int]] = {
    "calm, noise, calm": lambda n, top: chance.randint(0, top) if 300 <= n < 600 else top // 2 + n % 5,
    "steps": lambda n, top: n // 100 * (top // 7),
    "rails": lambda n, top: top * (chance.random() < 0.9),
    "a counter that wraps": lambda n, top: top - 400 + 3 * n,
}


@pytest.mark.parametrize("skipped", [0, 0.3])
def test_every_shape_of_every_width_is_exact(clusters: Clusters, skipped: float) -> None:
    campus = small_campus(floors=1)
    series = {f"{width}{index}": (top, shape)
              for width, top in TOPS.items() for index, shape in enumerate(SHAPES.values())}
    campus["metrics"] = [{"name": name, "min": 0, "max": top, "resolution": 1}
                         for name, (top, _) in series.items()]
    sensors = [{"name": name, "metric": name, "count": SENSORS} for name in series]
    campus["segments"][0] |= {"mbps": 0.5, "sensors": sensors}
    values = {(n, name): {sensor: shape(n, top) % (top + 1) for sensor in range(SENSORS)
                          if sensor == 0 or chance.random() >= skipped}
              for n in range(ROUNDS) for name, (top, shape) in series.items()}

    cluster = clusters.up(campus)
    verdicts = cluster.send((n, f"{name}.{sensor}", value)
                            for (n, name), some in values.items() for sensor, value in some.items())
    assert set(verdicts.values()) == {"saved"}
    assert {(row["round"], row["metric"]): (row["count"], int(row["sum"]), int(row["sum_squares"]))
            for row in cluster.final_results(ROUNDS - 1)} == {
        key: (len(some), sum(some.values()), sum(value**2 for value in some.values()))
        for key, some in values.items()}
