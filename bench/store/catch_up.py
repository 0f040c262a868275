#!/usr/bin/env python3
"""Times an emptied replica's catch-up on a written history, beside `cp` and `sync` of the same blocks.

recovery.py does the same under a live load, with fewer blocks. This takes about 4 GB and two minutes.
"""
import argparse
import json
import shutil
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from recovery import answer, megabytes, seconds_of
from stored_estate import Estate, Shape, add_options, campus

SHAPE = Shape(5000, 1000, 72_000)
REPLICAS = "c-1", "c-2", "c-3"


def found(estate: Estate, file: Path) -> None:
    estate.folder.mkdir(parents=True)
    file.write_text(json.dumps(campus(SHAPE)))
    estate.run("up", file)
    time.sleep(2)  # Until every replica has applied the campus.
    estate.run("down")
    writers = [subprocess.Popen(estate.history_writer(name)) for name in REPLICAS]
    assert not any([writer.wait() for writer in writers])
    # The log is cut only once it has two checkpoints after the history, and each stop writes one.
    for first in SHAPE.end, SHAPE.end + 10:
        estate.run("up", file)
        estate.run("load", "--first-round", first, "--rate", 1, "--seconds", 2, "--warm-up", 0, "--quiet")
        estate.run("down")
    estate.run("up", file)
    time.sleep(65)
    estate.run("down")


def measure(estate: Estate) -> None:
    urls = [f"http://{api['host']}:{api['port']}"
            for api in json.loads((estate.folder / "run/deployment.json").read_text())["api"]]
    name, url = next((name, url) for name, url in zip(REPLICAS, urls)
                     if answer(f"{url}/v1/status")["replica"]["role"] == "follower")
    blocks, copy = estate.blocks_of(name), estate.folder / "copy"
    totals, latest = f"{url}/v1/results?window=all&group_by=&to={SHAPE.end}", f"{url}/v1/latest?tag=room=0"
    before = answer(totals)["results"]
    print(f"| {megabytes(blocks):.0f} MB: cp and sync, s | catch-up | share of cp's speed |")
    print("| --- " * 3 + "|")
    for _ in range(3):
        copying = seconds_of(lambda: subprocess.run(["sh", "-c", 'cp -r "$0" "$1"; sync "$1"/*',
                                                     blocks, copy]))
        shutil.rmtree(copy)
        estate.run("fault", "wipe", name)
        taken = seconds_of(lambda: (estate.run("fault", "start", name), answer(latest)))
        assert answer(totals)["results"] == before
        print(f"| {copying:.2f} | {taken:.2f} | {copying / taken:.0%} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        estate = Estate(folder / "catch-up", SHAPE, options)
        stack.callback(estate.run, "down")
        if not estate.folder.exists():
            found(estate, estate.folder / "campus.json")
        estate.run("up", estate.folder / "campus.json")
        measure(estate)


if __name__ == "__main__":
    main()
