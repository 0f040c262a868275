#!/usr/bin/python3
"""Times `grove send` on a file of random readings, verdicts included, against a campus that it starts.

    bench/send/send_rate.py CAMPUS [--readings N]
"""
import argparse
import json
import random
import subprocess
import tempfile
import time
from pathlib import Path

GROVE = Path(__file__).resolve().parents[2] / "build" / "grove"
DISTINCT_ROUNDS = 20


def write_readings(campus_file: Path, readings: int, file: Path) -> int:
    """Returns how many it wrote: whole rounds of every sensor."""
    campus = json.loads(campus_file.read_text())
    metrics = {metric["name"]: metric for metric in campus["metrics"]}
    sensors = [(entry["name"] + (f".{index}" if "count" in entry else ""), metrics[entry["metric"]])
               for segment in campus["segments"] for entry in segment["sensors"]
               for index in range(entry.get("count", 1))]
    rows = [["", *(f",{name},{random.uniform(metric['min'], metric['max']):.2f}\n"
                   for name, metric in sensors)] for _ in range(DISTINCT_ROUNDS)]
    rounds = max(readings // len(sensors), 1)
    with file.open("w") as out:
        out.write("round,sensor,value\n")
        for number in range(rounds):
            out.write(str(number).join(rows[number % DISTINCT_ROUNDS]))
    return rounds * len(sensors)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campus", type=Path)
    parser.add_argument("--readings", type=int, default=24_000_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        file, verdicts, run = (Path(scratch) / name for name in ("readings.csv", "verdicts.csv", "run"))
        readings = write_readings(arguments.campus, arguments.readings, file)
        subprocess.run([GROVE, "up", arguments.campus, "--dir", run], check=True, stdout=subprocess.DEVNULL)
        try:
            with verdicts.open("w") as out:
                started = time.monotonic()
                subprocess.run([GROVE, "send", file, "--dir", run], check=True, stdout=out)
                seconds = time.monotonic() - started
        finally:
            subprocess.run([GROVE, "down", "--dir", run], check=True, stdout=subprocess.DEVNULL)
        with verdicts.open() as lines:
            saved = sum(line.endswith(",saved\n") for line in lines)
    print(f"{saved} of {readings} saved in {seconds:.2f} s: {saved / seconds / 1e6:.2f} million readings/s")
    raise SystemExit(saved != readings)


if __name__ == "__main__":
    main()
