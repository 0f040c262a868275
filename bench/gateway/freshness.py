"""Times single readings from their round's end, or their arrival if later, until they are saved.

Run: PYTHONPATH=tests/e2e/support python3 bench/gateway/freshness.py
"""
import json
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from gateway_harness import HTTP, ROUND_MS, Gateway
from harness import Cluster, small_campus

COUNT = 200


def run(cleanup: ExitStack) -> None:
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    site = Cluster(folder / "run", folder / "campus.json")
    site.campus_file.write_text(json.dumps(small_campus(sensors=3)))
    cleanup.callback(site.down)
    site.up()
    origin_ms: float = site.status()["campus"]["origin_unix_us"] / 1000
    gateway = Gateway(cleanup, site, *HTTP).ready()

    def wait_ms(sensor: str, time_ms: float) -> float:
        size = gateway.verdict_file.stat().st_size
        since_ms = max(time.time() * 1000, time_ms + ROUND_MS - (time_ms - origin_ms) % ROUND_MS)
        assert gateway.request("/write?precision=us", f"{sensor} value=1 {int(time_ms * 1000)}")[0] == 204
        while gateway.verdict_file.stat().st_size == size:
            time.sleep(0.0005)
        return time.time() * 1000 - since_ms

    times, waits = [], []
    for _ in range(COUNT):
        times.append(time.time() * 1000)
        waits.append(wait_ms("f1-t.0", times[-1]))
    for name, found in [("prompt", waits), ("late", [wait_ms("f1-t.1", each) for each in reversed(times)])]:
        found.sort()
        print(f"{name}: median {found[COUNT // 2]:.0f} ms, p99 {found[COUNT * 99 // 100 - 1]:.0f} ms")
    assert gateway.tally(2 * COUNT) == {"saved": 2 * COUNT}


if __name__ == "__main__":
    with ExitStack() as stack:
        run(stack)
