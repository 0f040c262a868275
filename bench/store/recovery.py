"""Times a replica's restart, its catch-up from an empty disk, and backups, under a live load.

It first fills the replicas at full speed. `cp` and `sync` of the same blocks give the disk's speed.
"""
import argparse
import json
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Callable


def seconds_of(work: Callable[[], object]) -> float:
    start = time.monotonic()
    work()
    return time.monotonic() - start


def megabytes(folder: Path) -> float:
    return int(subprocess.run(["du", "-sb", folder], capture_output=True).stdout.split()[0]) / 1e6


def answer(url: str) -> Any:
    while True:
        try:
            with urllib.request.urlopen(url, timeout=60) as reply:
                return json.load(reply)
        except OSError:
            time.sleep(0.02)


def measure(program: Path, campus: Path, fill_s: int, folder: Path, cleanup: ExitStack) -> None:
    def command(*words: object) -> list[str]:
        return [str(word) for word in (program, *words, "--dir", folder / "run")]

    def grove(*words: object) -> str:
        return subprocess.run(command(*words), check=True, text=True, stdout=subprocess.PIPE).stdout

    cleanup.callback(grove, "down")
    grove("up", campus)
    print(grove("load", "--rate", "max", "--values", "room", "--seconds", fill_s, "--quiet"))
    load = cleanup.enter_context(subprocess.Popen(command("load", "--rate", 40, "--quiet")))
    cleanup.callback(load.send_signal, signal.SIGINT)
    time.sleep(65)  # Until the log has been cut.

    urls = [f"http://{api['host']}:{api['port']}"
            for api in json.loads((folder / "run/deployment.json").read_text())["api"]]
    number = next(at + 1 for at, url in enumerate(urls)
                  if answer(f"{url}/v1/status")["replica"]["role"] == "follower")
    name, url = f"collector-{number}", urls[number - 1]
    data = folder / "run/data" / name
    totals = f"/v1/results?window=all&to={answer(f'{url}/v1/latest')['final_below']}"
    before = answer(url + totals)["results"]
    size = megabytes(data / "blocks")
    print(f"blocks {size:.0f} MB, log {megabytes(data / 'log'):.0f} MB")
    for _ in range(3):
        copying = seconds_of(lambda: subprocess.run(["sh", "-c", 'cp -r "$0" "$1"; sync "$1"/*',
                                                     data / "blocks", folder / "copy"]))
        shutil.rmtree(folder / "copy")
        print(f"cp and sync: {copying:.2f} s, {size / copying:.0f} MB/s")
        for fault in "kill", "wipe":
            grove("fault", fault, name)
            taken = seconds_of(lambda: (grove("fault", "start", name), answer(f"{url}/v1/latest")))
            assert answer(url + totals)["results"] == before
            print(f"from its start after a {fault} to its first answer: {taken:.2f} s")
    for _ in range(2):
        print(f"backup: {seconds_of(lambda: print(grove('backup', folder / 'backup'), end='')):.2f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campus", type=Path)
    parser.add_argument("--grove", type=Path, default=Path("build/grove"))
    parser.add_argument("--fill", type=int, default=100, help="seconds at full speed")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        measure(options.grove.resolve(), options.campus, options.fill, Path(scratch), stack)
