"""A handover passes on readings that are ahead of the clock."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import wait_until
from held_sensors import serving
from site_steps import campus_of, put


def test_an_early_reading_holds_up_no_handover(clusters: Clusters, cleanup: ExitStack,
                                               tmp_path: Path) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["x"]}), 5)
    standby = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "standby", name="standby", segment="s")
    standby.logged("standing by")
    early = now_ms() + 55_000
    assert gateway.write(f"x value=9 {early}") == 204
    gateway.hand_over()
    put(standby.ready(), x=1)
    assert now_ms() < early
    wait_until(lambda: sum(row["count"] for row in site.results()) == 2, "both readings", 80)
