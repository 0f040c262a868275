#!/usr/bin/python3
"""Compares Grove's design with the ones that lost, on real processes or simulated. See README.md."""

import argparse
import subprocess
from pathlib import Path

import real_studies
from failures import failures
from processes import Processes
from real_studies import HOLDS, THIN
from simulate import Simulator
from slow_links import slow_links
from tables import Case

ROOT = Path(__file__).resolve().parents[2]
GENERATED = ["campus-floor-500-200", "ring-tenant-400-500", "mesh-none-300-200"]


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


SIMULATED = {study.__name__: study for study in (holds, trees, tempo, encodings, scale, scale_at_max, shapes)}
REAL = {study.__name__: study for study in (real_studies.holds, real_studies.trees, real_studies.tempo,
                                            real_studies.class_trees, failures, slow_links)}


def simulate(arguments: argparse.Namespace) -> None:
    generated = arguments.results / "campuses"
    if not generated.exists():
        generate_campuses(generated)
    simulator = Simulator([arguments.campuses, generated], arguments.jobs or 8,
                          ROOT / "build/bench/grove-study", arguments.results)
    for name in arguments.studies:
        SIMULATED[name](simulator)


def measure(arguments: argparse.Namespace) -> None:
    commit = subprocess.check_output(["git", "-C", ROOT, "rev-parse", "--short", "HEAD"], text=True).strip()
    processes = Processes([arguments.campuses, arguments.results / "generated"], arguments.jobs or 1,
                          ROOT / "build", arguments.real, arguments.runs, commit)
    for name in arguments.studies:
        REAL[name](processes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campuses", type=Path, help="the folder of the kestrel campuses")
    parser.add_argument("studies", nargs="+", choices=SIMULATED | REAL)
    parser.add_argument("--real", type=Path, metavar="FILE",
                        help="use real processes, which needs root, and add the runs that FILE lacks")
    parser.add_argument("--runs", type=int, default=1, help="of each real case; tables give the median")
    parser.add_argument("--results", type=Path, default=ROOT / "build/study",
                        help="keeps campuses and simulated runs; delete it after a change to the code")
    parser.add_argument("--jobs", type=int, help="runs at once: 8 if simulated, 1 if real")
    arguments = parser.parse_args()
    if others := arguments.studies - (REAL.keys() if arguments.real else SIMULATED.keys()):
        parser.error(f"{', '.join(others)}: only {'without' if arguments.real else 'with'} --real")
    (measure if arguments.real else simulate)(arguments)


if __name__ == "__main__":
    main()
