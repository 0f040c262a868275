#!/usr/bin/python3
"""Compares Grove's design with the ones that lost, in the simulator. See README.md."""

import argparse
import subprocess
from pathlib import Path

from failures import failures
from simulate import Case, Simulator

ROOT = Path(__file__).resolve().parents[2]
THIN = ["kestrel-thin", "kestrel-thin-buildings", "kestrel-thin-tenants"]
GENERATED = ["campus-floor-500-200", "ring-tenant-400-500", "mesh-none-300-200"]
HOLDS = ["--hold none", "--hold all", "--hold fixed --deadline-ms 8", "--hold fixed --deadline-ms 500",
         "--load-hold-scale 0", ""]


def at_max(campuses: list[str], load: str = "") -> list[Case]:
    return [(campus, load) for campus in campuses]


def holds(simulator: Simulator) -> None:
    for load in ("--rate 40", "--rate 40 --untidy", "", "--untidy"):
        simulator.table(f"Holds, {load or 'tidy'}{'' if '--rate' in load else ', at full speed'}",
                        [(campus, f"{load} {hold}".strip())
                         for campus in ("kestrel-floors", "kestrel-thin") for hold in HOLDS],
                        "rounds_per_s link_bytes_per_round collector_bytes_per_round relay_kb_max "
                        "saved_p99_ms final_p99_ms")
    simulator.grid("Holds on generated campuses", at_max(GENERATED, "--untidy"), HOLDS,
                   "percent_of_bound")


def trees(simulator: Simulator) -> None:
    simulator.grid("Trees", at_max(["kestrel-floors", *THIN, *GENERATED]), ["--one-tree", ""],
                   "trees percent_of_bound final_p99_ms")


def tempo(simulator: Simulator) -> None:
    cases = at_max(["kestrel-floors", "kestrel-thin", "kestrel-thin-tenants", *GENERATED[:2]])
    simulator.grid("Windows", cases + at_max(["kestrel-thin", GENERATED[0]], "--untidy"),
                   ["--window-scale 0.25", "--window-scale 0.5", "", "--window-scale 2"],
                   "percent_of_bound final_p99_ms relay_kb_max")
    simulator.grid("Blocks", cases, ["--block-rounds 1", "--block-rounds 8", "", "--block-rounds 256"],
                   "block_rounds percent_of_bound")


def encodings(simulator: Simulator) -> None:
    variants = ["", "--sets ranges", "--sets bitmap", "--sets roaring", "--model-records"]
    simulator.grid("Encodings at full speed", at_max([*THIN, GENERATED[1]]), variants, "percent_of_bound")
    simulator.grid("Encodings at 40 rounds/s", [("kestrel", "--rate 40"), ("kestrel", "--rate 40 --untidy")],
                   variants, "partial_bytes_per_round")


def scale(simulator: Simulator) -> None:
    campuses = ["campus-500", "campus-5000", "campus-20000", "kestrel", "kestrel-x10", "kestrel-thin",
                "kestrel-x10-thin"]
    simulator.table("Steady", [(campus, "--rate 40" + brief(campus)) for campus in campuses],
                    "relay_kb_median relay_kb_max control_bytes_per_s_max collector_bytes_per_round "
                    "leader_cpu_us_per_round saved_p99_ms")
    simulator.table("The busiest relay loses power",
                    [(campus, "--rate 40 --kill-busiest" + brief(campus)) for campus in campuses],
                    "repair_ms repair_leader_cpu_ms leader_longest_call_ms planning_cpu_ms epochs "
                    "epoch_bytes_median epoch_bytes_max relay_kb_max")


def brief(campus: str) -> str:
    """Fast links settle within a few rounds, and large campuses are slow to simulate."""
    return "" if "thin" in campus else " --warm-up 0.3 --seconds 1"


def scale_at_max(simulator: Simulator) -> None:
    simulator.table("Full speed", at_max(["kestrel", "kestrel-x10", "kestrel-thin", "kestrel-x10-thin"]),
                    "percent_of_bound relay_kb_median relay_kb_max control_bytes_per_s_max "
                    "leader_cpu_us_per_round final_p99_ms")


def shapes(simulator: Simulator) -> None:
    names = sorted(file.stem for file in simulator.campus_folders[-1].glob("*-*-*-*.json"))
    simulator.table("Generated campuses at full speed", at_max(names),
                    "percent_of_bound trees height window_ms fullest_link_percent final_p99_ms relay_kb_max")


def generate_campuses(folder: Path) -> None:
    subprocess.run([ROOT / "bench/shapes", folder, "--only-generate"], check=True)
    for relays in (500, 5000, 20000):
        with open(folder / f"campus-{relays}.json", "w") as file:
            subprocess.run([ROOT / "build/grove", "generate", f"--relays={relays}"], stdout=file, check=True)


def main() -> None:
    studies = {study.__name__: study
               for study in (holds, trees, tempo, encodings, failures, scale, scale_at_max, shapes)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campuses", type=Path, help="the folder of the kestrel campuses")
    parser.add_argument("studies", nargs="+", choices=studies)
    parser.add_argument("--results", type=Path, default=ROOT / "build/study",
                        help="keeps each run's figures; delete it after a change to the code")
    parser.add_argument("--program", type=Path, default=ROOT / "build/bench/grove-study")
    parser.add_argument("--jobs", type=int, default=8)
    arguments = parser.parse_args()

    generated = arguments.results / "campuses"
    if not generated.exists():
        generate_campuses(generated)
    folders = [arguments.campuses, generated]
    simulator = Simulator(arguments.program, folders, arguments.results, arguments.jobs)
    for name in arguments.studies:
        studies[name](simulator)


if __name__ == "__main__":
    main()
