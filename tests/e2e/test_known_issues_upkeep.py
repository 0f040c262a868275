"""Open faults of retention."""
import pytest

from conftest import Clusters
from harness import sensor_names, small_campus, wait_until
from replica_checks import REPLICAS, segment_files, under_load


@pytest.mark.xfail(reason="the log is cut only from its start, where a reading far ahead stays", strict=False)
def test_retention_frees_the_disk_behind_a_reading_far_ahead(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "retention_s": 1}, "--replicas", 1)
    first_segment = segment_files(cluster, REPLICAS[0])[0]
    verdicts = cluster.send((20_000, name, 1) for name in sensor_names(cluster.campus()))
    assert set(verdicts.values()) == {"saved"}
    with under_load(cluster, range(100, 1100)):
        pass
    wait_until(lambda: not first_segment.exists(), "the oldest entries to go", timeout_s=5)
