"""The replicated journal on real processes, files and connections, under load and faults."""
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

import pytest

from journal_faults import FAULTS, Fault
from journal_site import Site
from journal_witness import Record, Witness, crc_of

SITES_AT_ONCE = 5  # They mostly wait for timers.


def ride_out(faults: list[Fault], folder: Path, names: str) -> None:
    with Site(folder, names) as site:
        for fault, member in product(faults, range(2)):
            victim = site.await_members()[member]
            print(f"{folder.name}: {fault.__name__} for {victim.name}, {victim.role}")
            fault(site, victim)
            site.await_intake()
            site.heal()
            site.check_copies()
    shutil.rmtree(folder)


@pytest.mark.parametrize("names", ["ab", "abc"])
def test_both_copies_hold_each_acknowledged_record_once_and_in_order(tmp_path: Path, names: str) -> None:
    with ThreadPoolExecutor(SITES_AT_ONCE) as pool:
        runs = [pool.submit(ride_out, FAULTS[site::SITES_AT_ONCE], tmp_path / f"site{site}", names)
                for site in range(SITES_AT_ONCE)]
    for run in runs:
        run.result()


@pytest.mark.parametrize("ids, size, complaint", [
    ({}, 10, "missing"), ({3: 0}, 10, "moved"), ({2: 0, 3: 0}, 10, "twice"), ({1: 1, 2: 0}, 10, "follows"),
    ({2: 0}, 9, "not what was sent")])
def test_the_witness_notices_a_wrong_journal(ids: dict[int, int], size: int, complaint: str) -> None:
    witness = Witness()
    witness.acknowledge(witness.send(10), place=2)
    witness.send(10)
    with pytest.raises(AssertionError, match=complaint):
        witness.judge([Record(place, id, crc_of(id, size)) for place, id in ids.items()], time.monotonic())
