#!/usr/bin/python3
"""Runs the chosen coding of readings and those that lost on real processes. Build the target `codings` first.

    codings.py BUILD_FOLDER CAMPUS MOTES_CSV HOUSE_EXPORT_CSV
"""
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from study import house_series


def main() -> None:
    build, campus, motes, house = sys.argv[1:]
    losers = sorted(Path(build, "bench/codings").iterdir())
    folders = {"chosen": Path(build)} | {folder.name: folder for folder in losers}
    print("| values | coding | bits | ns in relays | ns in the load |\n| --- | --- | --- | --- | --- |")
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as long_house:
        print("round,sensor,value", file=long_house)
        for index, row in enumerate(zip(*house_series(house))):
            long_house.writelines(f"{index},s{sensor},{value:.2f}\n" for sensor, value in enumerate(row))
        long_house.flush()
        for load, values in {"room": "room", "motes": motes, "house": long_house.name}.items():
            for name, folder in folders.items():
                figures = json.loads(subprocess.check_output(
                    [folder / "grove", "bench", campus, "--values", values, "--rate", "150%",
                     "--warm-up", "2", "--seconds", "5", "--json", "--quiet"]).splitlines()[-1])
                cpu = figures["cpu_ns_per_reading"]
                print("", load, name, figures["mean_reading_bits"], cpu["relays"], cpu["load"], "", sep=" | ")


if __name__ == "__main__":
    main()
