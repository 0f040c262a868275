"""Late readings do not take a leaving lease past the clock."""
import time
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from site_steps import await_round, campus_of, end, put


def test_a_sensor_that_its_gateway_leaves_counts_at_once_at_another(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    origin = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 120))
    site = clusters.up(campus_of({"s": ["kept", "left"]}, origin=origin), "--replicas", 1)
    spool = "--spool", site.dir / "first"
    first = Gateway(cleanup, site, *HTTP, *spool, segment="s").ready()
    newest = now_ms() - 1000
    put(first, kept=1)
    await_round(site, 10)
    assert first.write(*(f"kept value=2 {newest - 100 * age}" for age in range(1000))) == 204
    end(first)
    Gateway(cleanup, site, *HTTP, *spool, "--sensors", "kept", segment="s").logged("granted 1 ")
    second = Gateway(cleanup, site, *HTTP, "--sensors", "left", "--spool", site.dir / "second", name="second",
                     segment="s").ready()
    await_round(site, 15)
    assert second.write(f"left value=3 {now_ms()}") == 204
