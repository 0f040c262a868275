#!/usr/bin/python3
"""Audits Grove's promises on real processes. docs/dev/audit.md says what is checked."""
import argparse
import json
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from campus_model import Breach, Campus
from chaos import Chaos
from devices import Devices, equip
from gateway_chaos import GatewayChaos
from judge import judge
from lab_commands import GROVE, ROOT, Lab, free_port
from open_rounds import OpenRounds
from scenarios import BOUND_ROUNDS_PER_S, LIVE_ROUNDS_PER_S, SCENARIOS
from site_judge import judge_site
from site_model import site_campus
from site_trial import SiteTrial
from trial import Trial

GAPPED_ROUNDS_PER_S = 2000  # Gaps included. About one round in fourteen has readings.
GRACES_S = {"building-cut-off": 20, "collector-away": 60, "dead-sensors": 60}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("what", choices=["faults", "gaps", "doors", "gateways", "site", *SCENARIOS, "record"],
                        help="seeded faults; the same with long gaps in the rounds; the same with gateways, "
                        "`grove send` and Python as sources; the same with untidy devices behind gateways, "
                        "whose every acknowledgment counts; the same with every kind of device, and with "
                        "retirements, restores and edits; a scenario; or a second look at FOLDER's record")
    parser.add_argument("folder", type=Path, help="a new folder for the lab, the record and story.txt")
    parser.add_argument("--campus", type=Path, help="without it, a small one is generated")
    parser.add_argument("--links", choices=["kernel", "paced"], default="kernel", help="paced has no cuts")
    parser.add_argument("--seed", type=int, default=1, help="of the faults and the generated campus")
    parser.add_argument("--rate", type=float, default=argparse.SUPPRESS,
                        help=f"rounds a second during the faults (default: {LIVE_ROUNDS_PER_S}, "
                        f"or {GAPPED_ROUNDS_PER_S} with gaps)")
    parser.add_argument("--old-grove", type=Path, help="an earlier release's `grove`, which brings the "
                        "campus up and makes half the restarts")
    parser.add_argument("--seconds", type=float, default=600, help="the least time of faults")
    parser.add_argument("--faults", type=int, default=100, help="the least number of faults")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the length of faults and pauses")
    parser.add_argument("--relay-mb", type=float, default=16, help="a relay's limit; 32 with series by floor")
    parser.add_argument("--fresh-ms", type=float, default=100,
                        help="how soon gateways must get nine readings in ten saved while all is calm")
    parser.add_argument("--only", nargs="+", default=[], metavar="FAULT",
                        help="the kinds of fault in `site`, as its report names them; otherwise all")
    return parser.parse_args()


def generate_campus(options: argparse.Namespace) -> Path:
    path: Path = options.folder / "campus.json"
    if options.what == "site":
        path.write_text(json.dumps(site_campus(options.scale, [free_port(), free_port()])))
        return path
    shape = ["--sensors", 600, "--relays", 24, "--group-by", "building", "--seed", options.seed]
    if options.what in ("twice-the-bound", "half-the-capacity", "stale-partials", "gaps"):
        shape += ["--bound", BOUND_ROUNDS_PER_S]
    if options.what in GRACES_S:
        shape += ["--grace-s", GRACES_S[options.what] * options.scale]
    if options.what in ("doors", "gateways"):
        shape = ["--sensors", 60, "--relays", 14, "--round-ms", 100, *shape[4:]]
    subprocess.run([str(word) for word in (GROVE, "generate", *shape, "-o", path)], check=True,
                   capture_output=True)
    if options.what == "gateways":
        campus = json.loads(path.read_text()) | {"grace_s": 5 * options.scale, "outage_s": 15 * options.scale}
        equip(campus)
        path.write_text(json.dumps(campus))
    return path


def feed(trial: Trial, options: argparse.Namespace) -> None:
    if options.what != "doors":
        gaps = options.what == "gaps"
        trial.begin(getattr(options, "rate", GAPPED_ROUNDS_PER_S if gaps else LIVE_ROUNDS_PER_S), gaps=gaps)
        return
    sys.path.append(str(ROOT / "clients" / "python" / "src"))
    from door_sources import DoorSources, python_rows
    trial.begin_with(DoorSources(trial.lab, trial.record, trial.spawn, trial.cleanup),
                     trial.campus.rounds_per_s)
    trial.follow_rows("python", python_rows(trial.lab, trial.readers.first))


def play_gateways(trial: Trial, options: argparse.Namespace) -> None:
    lateness_s = 4 + 6 * options.scale  # Longer than a short fault, and shorter than an outage.
    devices = Devices(trial.lab, trial.record, lateness_s, trial.spawn, trial.cleanup)
    trial.begin_with(devices, trial.campus.rounds_per_s)
    trial.watchers.append(trial.spawn(OpenRounds(trial.readers).watch))
    chaos = GatewayChaos(trial, devices, options.seed, options.scale, options.fresh_ms / 1000)
    chaos.run(options.seconds, options.faults, more_cards=[])
    chaos.judge_freshness()


def play(trial: Trial, options: argparse.Namespace) -> None:
    if isinstance(trial, SiteTrial):
        trial.play(options.seconds, options.faults, options.scale, options.seed, options.only)
    elif options.what in SCENARIOS:
        SCENARIOS[options.what](trial, options.scale)
    elif options.what == "gateways":
        play_gateways(trial, options)
    else:
        feed(trial, options)
        chaos = Chaos(trial, options.seed, gap_s=2.5 * options.scale, longest_s=6 * options.scale)
        chaos.run(options.seconds, options.faults, ["source crash", "twin"] * 6 * (options.what == "doors"))


def hold_trial(options: argparse.Namespace) -> tuple[list[str], object]:
    options.folder.mkdir(parents=True)
    lab = Lab(Campus(options.campus or generate_campus(options)), options.folder.resolve(), options.links,
              options.old_grove)
    with ExitStack() as cleanup:
        lab.up()
        cleanup.callback(lab.run, "down")
        trial = (SiteTrial if options.what == "site" else Trial)(lab, cleanup, options.relay_mb)
        # A lack of progress is a breach, and the record may show others.
        for stage in (lambda: play(trial, options), trial.finish):
            try:
                stage()
            except Breach as breach:
                trial.fail(f"{breach} ({trial.circumstances()})")
                lab.note(f"status: {json.dumps(lab.leader_status())}")
        breaches = list(trial.breaches)  # Taking the lab down may upset the readers.
    return breaches, trial.figures


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the lab is taken down.
    figures: object
    if options.what == "record" and (options.folder / "record" / "finals.json").exists():
        breaches, figures = judge_site(options.folder / "record")
    elif options.what == "record":
        judgement = judge(options.folder / "record")
        breaches, figures = judgement.breaches, judgement.counts
    else:
        breaches, figures = hold_trial(options)
    print(json.dumps({"passed": not breaches, "breaches": breaches, "figures": figures}, indent=1))
    return 1 if breaches else 0


if __name__ == "__main__":
    sys.exit(main())
