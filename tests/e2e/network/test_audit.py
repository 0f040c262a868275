"""Short runs of tests/audit on small campuses, and proof that its judge can fail."""
import json
import shutil
import struct
import subprocess
import sys
from pathlib import Path
from typing import Callable

import pytest

from harness import ROOT, Json, kernel_links_available

RUN = struct.Struct("<2I3Q")  # Life, sensor, first, end, outcome: see tests/audit/record.h.
SAVED, LATE, SKIPPED = 0, 1, 255


def print_logs(folder: Path) -> None:
    """CI keeps only a failed test's output."""
    for path in [folder / "story.txt", *folder.glob("*.log"), *folder.glob("gateway-*/[!m]*.log"),
                 *folder.glob("run/logs/collector*")]:
        lines = path.read_text(errors="replace").splitlines()[-(200 if path.suffix == ".txt" else 25):]
        print(f"--- {path.relative_to(folder)}", *(line[:2000] for line in lines), sep="\n")


def audit(what: str, folder: Path, *options: object) -> Json:
    links = "kernel" if kernel_links_available() else "paced"
    command = [sys.executable, ROOT / "tests/audit/audit.py", what, folder, "--links", links, *options]
    done = subprocess.run([str(word) for word in command], stdout=subprocess.PIPE, text=True)
    shutil.rmtree(folder / "run" / "data", ignore_errors=True)
    report = json.loads(done.stdout)
    if report["breaches"] and what != "record":
        print_logs(folder)
    assert done.returncode == (1 if report["breaches"] else 0)
    return report


@pytest.fixture(scope="module")
def audited(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, Json]:
    folder = tmp_path_factory.mktemp("audit") / "faults"
    return folder, audit("faults", folder, "--seconds", 12, "--faults", 20, "--scale", 0.25)


def test_the_promises_hold_under_every_kind_of_fault(audited: tuple[Path, Json]) -> None:
    assert audited[1]["breaches"] == []
    assert audited[1]["figures"]["faults"] >= 20


def test_they_hold_through_the_gateway_send_and_python(tmp_path: Path) -> None:
    report = audit("doors", tmp_path / "doors", "--seconds", 12, "--faults", 20, "--scale", 0.2)
    assert report["breaches"] == []


@pytest.fixture(scope="module")
def audited_gateways(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, Json]:
    folder = tmp_path_factory.mktemp("audit") / "gateways"
    # On a busy machine, fresh can only mean well before the lateness of 5.5 s.
    options = ("--seconds", 20, "--faults", 20, "--scale", 0.25, "--fresh-ms", 1500)
    return folder, audit("gateways", folder, *options)


def test_every_acknowledgment_of_a_gateway_binds(audited_gateways: tuple[Path, Json]) -> None:
    assert audited_gateways[1]["breaches"] == []
    assert audited_gateways[1]["figures"]["redeliveries"] > 0
    assert audited_gateways[1]["figures"]["rows complete before final"] > 0


def test_they_hold_with_long_gaps_in_the_rounds(tmp_path: Path) -> None:
    report = audit("gaps", tmp_path / "gaps", "--seconds", 12, "--faults", 20, "--scale", 0.25)
    assert report["breaches"] == []
    assert report["figures"]["skipped"] > report["figures"]["saved"]


@pytest.mark.parametrize("scenario, scale, needs_cuts", [
    ("building-cut-off", 0.15, True), ("collector-away", 0.03, True), ("dead-sensors", 0.08, False),
    ("stale-partials", 0.1, False), ("relay-returns", 0.05, False), ("twice-the-bound", 0.1, False)])
def test_scenario(tmp_path: Path, scenario: str, scale: float, needs_cuts: bool) -> None:
    if needs_cuts and not kernel_links_available():
        pytest.skip("kernel links need root and network namespaces")
    assert audit(scenario, tmp_path / "scenario", "--scale", scale)["breaches"] == []


UNFAIR = "buildings' rates are unfair"


@pytest.fixture(scope="module")
def at_half_capacity(tmp_path_factory: pytest.TempPathFactory) -> Json:
    if not kernel_links_available():
        pytest.skip("kernel links need root and network namespaces")
    folder = tmp_path_factory.mktemp("audit") / "scenario"
    return audit("half-the-capacity", folder, "--scale", 0.1)


def test_half_the_capacity(at_half_capacity: Json) -> None:
    assert [breach for breach in at_half_capacity["breaches"] if not breach.startswith(UNFAIR)] == []
    assert at_half_capacity["figures"]["fairness"] >= 0.6, "far worse than the known fault"


@pytest.mark.xfail(reason="sources can part when their buffers fill at different times", strict=False)
def test_half_the_capacity_is_shared_fairly(at_half_capacity: Json) -> None:
    assert [breach for breach in at_half_capacity["breaches"] if breach.startswith(UNFAIR)] == []


def edit_first_saved_run(record: Path, edit: Callable[[list[int]], list[list[int]]]) -> None:
    runs = [list(run) for run in RUN.iter_unpack((record / "runs.bin").read_bytes())]
    crashed = {int(life[0]) for life in lives_of(record) if life[6] == "1"}
    index = next(index for index, run in enumerate(runs) if run[4] == SAVED and run[0] not in crashed)
    runs[index:index + 1] = edit(runs[index])
    (record / "runs.bin").write_bytes(b"".join(RUN.pack(*run) for run in runs))


def lives_of(record: Path) -> list[list[str]]:
    return [line.split() for line in (record / "lives.tsv").read_text().splitlines()]


def edit_frames(record: Path, edit: Callable[[list[bytes]], list[bytes]], readers: str) -> None:
    """Replaces these readers' streams with an edit of one that was followed live."""
    rest, frames = (record / "live-command.sums").read_bytes(), []
    while rest:
        size = 4 + int.from_bytes(rest[:4], "little")
        frames.append(rest[:size])
        rest = rest[size:]
    for path in record.glob(f"{readers}.sums"):
        path.write_bytes(b"".join(edit(frames)))


def refuse_a_counted_reading(record: Path) -> None:
    edit_first_saved_run(record, lambda run: [[*run[:3], run[2] + 1, LATE], [*run[:2], run[2] + 1, *run[3:]]])


def count_other_values(record: Path) -> None:
    lives = lives_of(record)
    lives[-1][2] = "99999"
    (record / "lives.tsv").write_text("".join("\t".join(life) + "\n" for life in lives))


def miscount_a_snapshot(record: Path) -> None:
    number, count, rest = (record / "snapshots.txt").read_text().split(" ", 2)
    (record / "snapshots.txt").write_text(f"{number} {int(count) + 1} {rest}")


def edit_first_window(record: Path, edit: Callable[[str], str]) -> None:
    first, rest = (record / "windows.txt").read_text().split("\n", 1)
    (record / "windows.txt").write_text(f"{edit(first)}\n{rest}")


def flip_a_bit_of_squares(frames: list[bytes]) -> list[bytes]:
    return [frames[0][:-8] + bytes([frames[0][-8] ^ 1]) + frames[0][-7:], *frames[1:]]


DOCTORINGS: list[tuple[str, Callable[[Path], None]]] = [
    ("wrong-final", refuse_a_counted_reading),
    ("needless-refusal", refuse_a_counted_reading),
    ("wrong-final", count_other_values),
    ("wrong-final", lambda record: edit_frames(record, flip_a_bit_of_squares, "*")),
    ("wrong-final", lambda record: edit_frames(record, lambda frames: frames[1:], "*")),
    ("final-changed", lambda record: edit_frames(record, flip_a_bit_of_squares, "live-collector-2")),
    ("final-changed", lambda record: edit_frames(record, lambda frames: frames[:-1], "after-collector-3")),
    ("final-order", lambda record: edit_frames(record, lambda frames: frames[::-1], "live-collector-1")),
    ("no-verdict", lambda record: edit_first_saved_run(record, lambda run: [])),
    ("extra-verdict", lambda record: edit_first_saved_run(record, lambda run: [run, [*run[:4], SKIPPED]])),
    ("saved-twice", lambda record: edit_first_saved_run(record, lambda run: [run, run])),
    ("verdict-order", lambda record: edit_first_saved_run(record, lambda run: [run, [*run[:4], LATE]])),
    ("wrong-window", lambda record: edit_first_window(record, lambda line: line + "1")),
    ("wrong-window", lambda record: edit_first_window(record, lambda line: "")),
    ("wrong-snapshot", miscount_a_snapshot)]


@pytest.mark.parametrize("breach, doctor", DOCTORINGS)
def test_a_doctored_record_is_caught(audited: tuple[Path, Json], tmp_path: Path, breach: str,
                                     doctor: Callable[[Path], None]) -> None:
    shutil.copytree(audited[0] / "record", tmp_path / "record")
    assert audit("record", tmp_path)["passed"]
    doctor(tmp_path / "record")
    assert breach in {line.split()[0] for line in audit("record", tmp_path)["breaches"]}


def first_acknowledged(messages: list[Json], device: str) -> Json:
    return next(one for one in messages if one["device"].endswith(device) and one["acknowledged"])


def lose_a_reading(messages: list[Json], door: str) -> None:
    """Its message gains a reading of the dead sensor, which follows the slow ones."""
    message = first_acknowledged(messages, f"fitful-{door}")
    message["sensors"].append(message["sensors"][0] - (1 if door == "http" else 3))


def double_readings_without_a_time(messages: list[Json]) -> None:
    """The results keep them, though only half were sent."""
    for message in [one for one in messages if one["device"].endswith("clockless")][::2]:
        message["deliveries"], message["acknowledged"] = [], []


def refuse_a_counted_message(messages: list[Json]) -> None:
    message = first_acknowledged(messages, "http")
    message["refused"], message["acknowledged"], message["unanswered"] = message["acknowledged"], [], 0


@pytest.mark.parametrize("breach, doctor", [
    ("acknowledged-but-lost", lambda messages: lose_a_reading(messages, "http")),
    ("acknowledged-but-lost", lambda messages: lose_a_reading(messages, "mqtt")),
    ("counted-twice", double_readings_without_a_time),
    ("refused-but-counted", refuse_a_counted_message),
    ("counted-but-never-taken", lambda messages: messages.remove(first_acknowledged(messages, "http")))])
def test_a_doctored_transcript_is_caught(audited_gateways: tuple[Path, Json], tmp_path: Path, breach: str,
                                         doctor: Callable[[list[Json]], None]) -> None:
    path = shutil.copytree(audited_gateways[0] / "record", tmp_path / "record") / "transcript.json"
    before = audit("record", tmp_path)["breaches"]
    transcript = json.loads(path.read_text())
    doctor(transcript["messages"])
    path.write_text(json.dumps(transcript))
    assert breach in {line.split()[0] for line in audit("record", tmp_path)["breaches"] if line not in before}


SITE_FAULTS = ("handover", "retirement", "move", "restore", "kill a gateway", "pause a gateway",
               "lost PUBACKs", "broker crash", "kill the busiest relay", "kill the leader",
               "empty spool", "old spool")


@pytest.fixture(scope="module")
def audited_site(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, Json]:
    folder = tmp_path_factory.mktemp("audit") / "site"
    options = ("--seconds", 5, "--faults", 10, "--scale", 0.2, "--only", *SITE_FAULTS)
    return folder, audit("site", folder, *options)


def test_they_hold_for_every_device_through_an_operators_steps(audited_site: tuple[Path, Json]) -> None:
    assert audited_site[1]["breaches"] == []
    assert audited_site[1]["figures"]["repeats seen amended"] > 0


def edit_site_rows(record: Path, series: str, edit: Callable[[Json], None]) -> None:
    """Edits its last ten. A row has its round, its series, a digit for each sensor and extremes."""
    finals = json.loads((record / "finals.json").read_text())
    for row in [row for row in finals["rows"] if row[1] == series and any(row[2])][-10:]:
        edit(row)
    (record / "finals.json").write_text(json.dumps(finals))


def drop_readings(row: Json) -> None:
    row[2] = [0, 0, 0, 0]


def swap_readings(row: Json) -> None:
    row[2].reverse()


def misname_the_lowest(row: Json) -> None:
    row[3][1] = "another"


@pytest.mark.parametrize("breach, series, edit", [
    ("acknowledged-but-lost", "slow.0", drop_readings), ("acknowledged-but-lost", "mqtt.0", drop_readings),
    ("counted-but-never-taken", "node.0", swap_readings),
    ("counted-but-never-taken", "meter.0", swap_readings),
    ("wrong-hold", "held-slow.0", drop_readings), ("wrong-hold", "held-mqtt.0", swap_readings),
    ("wrong-extremes", "second.1", misname_the_lowest), ("wrong-extremes", "held.1", misname_the_lowest)])
def test_doctored_results_of_a_site_are_caught(audited_site: tuple[Path, Json], tmp_path: Path, breach: str,
                                               series: str, edit: Callable[[Json], None]) -> None:
    edit_site_rows(shutil.copytree(audited_site[0] / "record", tmp_path / "record"), series, edit)
    found = {line.split()[0] for line in audit("record", tmp_path)["breaches"]}
    assert breach in found - {line.split()[0] for line in audited_site[1]["breaches"]}
