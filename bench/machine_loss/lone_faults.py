"""One machine is lost at a time, to measure how long acknowledgments pause."""
import random
import time
from contextlib import ExitStack, contextmanager
from typing import Iterator

from estate import MACHINES, RELAYS, SITES
from estate_faults import Faults
from tellings import Absence

ABSENCE_S = 13  # Longer than any pause that is allowed, so the machine's return ends none.
SETTLING_S = 10
WAYS = ["kill", "freeze", "cut"]


def watch(faults: Faults, began: float, what_by_device: dict[str, str]) -> None:
    faults.estate.note(f"alone: {what_by_device}")
    time.sleep(ABSENCE_S)
    faults.record.absences += [Absence(what, device, began, faults.estate.now())
                               for device, what in what_by_device.items()]


def lose_members(faults: Faults, way: str, dice: random.Random) -> None:
    """One of each gateway. Devices avoid it after one try, or their timeouts would be measured."""
    estate, began = faults.estate, faults.estate.now()
    roles = dict(zip(SITES, dice.sample(["primary", "primary", "backup"], 3)))
    with ExitStack() as away:
        for site, role in roles.items():
            host = next(one for one in estate.hosts[site] if one.role() == role)
            estate.shunned.add(host.name)
            away.enter_context(estate.network.cut([host.name], MACHINES) if way == "cut"
                               else host.ended() if way == "kill" else host.frozen())
        watch(faults, began, {f"{site}1-punctual": f"{way} {role}" for site, role in roles.items()})
    estate.shunned.clear()
    time.sleep(5)  # The logs may still have the former roles.


@contextmanager
def lost_node(faults: Faults, node: str, way: str) -> Iterator[None]:
    if way == "cut":
        with faults.network.cut([node], MACHINES):
            yield
    else:
        faults.cluster.fault("kill" if way == "kill" else "pause", node)
        yield
        faults.estate.start(node) if way == "kill" else faults.cluster.fault("resume", node)


def strike_alone(faults: Faults, dice: random.Random) -> None:
    time.sleep(SETTLING_S)
    for way in dice.sample(WAYS, len(WAYS)):
        for site in SITES:
            faults.await_whole(site, time.monotonic())
        lose_members(faults, way, dice)
    for role in "leader", "relay":
        node, way = faults.cluster.leader() if role == "leader" else RELAYS[0], dice.choice(WAYS)
        began = faults.estate.now()
        with lost_node(faults, node, way):
            watch(faults, began, {"a1-punctual": f"{way} {role}", "d1-library": f"{way} {role}, saved"})
