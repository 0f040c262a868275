"""A backlog with long gaps in its rounds misses the promised share of the bound."""
import subprocess
from pathlib import Path

import pytest

from clusters import Clusters
from harness import GROVE
from site_steps import campus_of
from slow_links import MIN_SHARE_OF_BOUND, bound_rounds_per_s

SECONDS_AT_THE_BOUND = 4
START_S = 2


@pytest.mark.xfail(reason="each gap of over 256 rounds costs a round trip to the collector", strict=False)
def test_a_backlog_with_long_gaps_is_saved_at_the_promised_rate(clusters: Clusters, tmp_path: Path) -> None:
    campus = campus_of({"s": ["x"]}, 10)
    campus["links"][0]["mbps"] = 0.1
    count = int(SECONDS_AT_THE_BOUND * bound_rounds_per_s(campus, tmp_path))
    site = clusters.up(campus, "--replicas", 1)
    backlog = tmp_path / "backlog.csv"
    backlog.write_text("round,sensor,value\n" + "".join(
        f"{index + index // 5 * 300},x,{index % 100}\n" for index in range(count)))
    done = subprocess.run([GROVE, "send", backlog, "--dir", site.dir], capture_output=True, text=True,
                          timeout=START_S + SECONDS_AT_THE_BOUND / MIN_SHARE_OF_BOUND)
    assert done.stdout.count(",saved") == count
