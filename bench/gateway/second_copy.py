"""What a second copy costs a gateway's rate over HTTP, until the last answer. All hosts share one disk.

Run: PYTHONPATH=tests/e2e/support python3 bench/gateway/second_copy.py [--ways WAY ...] [--repeats N]
     [SHAPE ...]
"""
import argparse
import json
import tempfile
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from gateway_harness import HTTP, Gateway
from harness import Cluster, wait_until
from line_rate import (ROUND_MS, SEGMENTS, SENSORS, SHAPES, Shape, campus_file, make_posts, post_all,
                       round_of_lines)

WAYS = "alone", "primary", "backup"


def measure(cleanup: ExitStack, shape: Shape, way: str) -> float:
    """Millions of readings a second."""
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    site = Cluster(folder / "run", folder / "campus.json")
    site.campus_file.write_text(json.dumps(campus_file()))
    cleanup.callback(site.down)
    site.up("--replicas", 1)
    primary = target = Gateway(cleanup, site, *HTTP, segment="*")
    wait_until(lambda: primary.log_file.read_text().count("granted") >= SEGMENTS, "the leases")
    if way != "alone":
        backup = Gateway(cleanup, site, *HTTP, "--spool", folder / "backup", segment="*", name="backup")
        primary.logged("with a second copy")
        wait_until(lambda: backup.request("/ready")[0] == 200, "the backup")
        target = backup if way == "backup" else primary
    first_ns = time.time_ns()
    posts = make_posts(shape, first_ns, range(shape.rounds), [round_of_lines(shape) for _ in range(5)])
    time.sleep(max(0, first_ns / 1e9 + shape.rounds * ROUND_MS / 1e3 - time.time()))
    began = time.monotonic()
    post_all(int(target.url().rsplit(":", 1)[1]), posts)
    seconds, readings = time.monotonic() - began, shape.rounds * SENSORS
    wait_until(lambda: primary.metric('verdicts_total.*"saved"') == readings, "the verdicts", 120)
    return readings / seconds / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", default=["plain", "small"], help=", ".join(SHAPES))
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS, help="which host takes the writes")
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for name in options.shapes:
        rates: dict[str, list[float]] = {way: [] for way in options.ways}
        for way in options.ways * options.repeats:
            with ExitStack() as cleanup:
                rates[way].append(measure(cleanup, replace(SHAPES[name], rounds=options.rounds), way))
        for way, own in rates.items():
            print(f"{name:8} {way:8}", *(f"{rate:.2f}" for rate in sorted(own)), "million/s", flush=True)


if __name__ == "__main__":
    main()
