"""Every sample, as a stream that pauses halfway, gives the file's readings or says that it has not."""
from decimal import Decimal

import pytest

from clusters import Clusters
from send_cases import campus
from send_streams import SAMPLES, saved_rows, stream


@pytest.mark.parametrize("name", SAMPLES)
def test_a_stream_is_right_or_says_so(clusters: Clusters, name: str) -> None:
    case, site = SAMPLES[name], clusters.up(campus(), "--replicas", 1)
    lines = case.text.splitlines(keepends=True)
    half = len(lines) // 2 + 1
    done = stream(site, "".join(lines[:half]), "".join(lines[half:]), "--replay", *case.options)
    if done.returncode != 0:
        assert done.returncode == 1 and "standard input: " in done.stderr
    elif done.stdout.count("refused:") > len(case.refused.split()):
        assert "is out of order" in done.stderr, done.stdout
    else:
        assert sum(Decimal(row["sum"]) for row in saved_rows(site, done.stdout)) == sum(
            Decimal(str(total)) for total in case.sums.values())
