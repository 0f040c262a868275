"""Open faults of an upgrade from 0.7.0."""
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, ROUND_MS, Gateway
from harness import wait_until
from test_clocks import with_clock
from test_upgrade_after_changes import Upgraded


@pytest.mark.xfail(reason="the repeats of a former id cannot be amended", strict=False)
def test_a_late_value_replaces_a_repeat_from_before_an_edit(clusters: Clusters, cleanup: ExitStack,
                                                            tmp_path: Path) -> None:
    upgraded = Upgraded(clusters, cleanup, "two_edits")
    site = upgraded.site
    origin_ms = site.status()["campus"]["origin_unix_us"] // 1000
    number = min(number for _, number, _ in upgraded.then["spooled"]) + 5
    then_ms = origin_ms + number * ROUND_MS
    prefix = with_clock(tmp_path / "clock", f"{then_ms // 1000 + 60 - int(time.time()):+d}")
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 600, "--spool", upgraded.sample / "spool",
                      "--moved-spool", prefix=prefix)
    for sensor in "held", "held-mover":
        assert gateway.write(f"air,sensor={sensor} value=111 {then_ms}") == 204, sensor

    def replaced() -> set[str]:
        rows = site.results("--from", number, "--to", number + 1)
        return {row["group"]["floor"].split()[0] for row in rows if row["mean"] == 111}

    wait_until(lambda: replaced() == {"held", "held-mover"}, "both values")
