"""Faults that a journal must ride out. Each lasts until the site is healed."""
import random
import shutil
import signal
import sys
from typing import Callable

from harness import wait_until
from journal_site import PATIENCE_S, Host, Site

Fault = Callable[[Site, Host], None]


def end_by(order: str, victim: Host) -> None:
    victim.may_fail = True
    victim.tell(order)
    victim.popen.wait(PATIENCE_S)


def await_replacement(site: Site, victim: Host) -> None:
    wait_until(lambda: any(host.has_role("serving") and victim.name not in host.members
                           for host in site.hosts.values()), "a roster without it", PATIENCE_S)


def killed(site: Site, victim: Host) -> None:
    victim.kill()


def frozen(site: Site, victim: Host) -> None:
    victim.popen.send_signal(signal.SIGSTOP)


def cut_off(site: Site, victim: Host) -> None:
    site.keeper.out_of_reach.add(victim.name)
    site.cut(victim.name, site.names)
    await_replacement(site, victim)


def members_parted(site: Site, victim: Host) -> None:
    site.cut(victim.name, "".join(victim.members))


def power_cut(site: Site, victim: Host) -> None:
    site.cut(victim.name, site.names)
    end_by("cut-power", victim)


def power_cut_everywhere(site: Site, victim: Host) -> None:
    for host in site.hosts.values():
        host.tell("cut-power")
    for host in site.hosts.values():
        host.popen.wait(PATIENCE_S)
    site.heal()


def full_disk(site: Site, victim: Host) -> None:
    end_by("fill-disk", victim)


def failed_sync(site: Site, victim: Host) -> None:
    end_by("fail-syncs", victim)


def replaced_after(order: str, site: Site, victim: Host) -> None:
    victim.tell(order)
    await_replacement(site, victim)
    victim.kill()


def hung_disk(site: Site, victim: Host) -> None:
    replaced_after("delay-syncs 1000000", site, victim)


def leaves(site: Site, victim: Host) -> None:
    replaced_after("leave", site, victim)


def empty_disk(site: Site, victim: Host) -> None:
    victim.kill()
    shutil.rmtree(site.folder / victim.name)
    site.restart(victim.name)


def old_disk(site: Site, victim: Host) -> None:
    folder, old = site.folder / victim.name, site.folder / "old"
    victim.kill()
    shutil.copytree(folder, old)
    site.restart(victim.name)
    site.await_members()
    site.await_intake()
    site.hosts[victim.name].kill()
    shutil.rmtree(folder)
    old.rename(folder)
    site.restart(victim.name)


def flipped_bit(site: Site, victim: Host) -> None:
    victim.kill()
    files = [path for path in (site.folder / victim.name).iterdir() if path.is_file() and path.stat().st_size]
    file = random.choice(files)
    content = bytearray(file.read_bytes())
    offset = random.randrange(len(content))
    print(f"flipping a bit of {file} at {offset}", file=sys.stderr)
    content[offset] ^= 1
    file.write_bytes(content)
    site.restart(victim.name)


def empty_disk_with_keeper_away(site: Site, victim: Host) -> None:
    site.keeper.out_of_reach.update(site.names)
    empty_disk(site, victim)


def killed_after_keeper_restored(site: Site, victim: Host) -> None:
    site.keeper.ask("restore")
    # A host that starts asks the keeper at once, so all soon know of the restore.
    site.restart(victim.name)
    wait_until(lambda: all(host.history > victim.history for host in site.hosts.values()),
               "the keeper to find the roster", PATIENCE_S)
    site.await_members()[0].kill()


FAULTS: list[Fault] = [
    killed, frozen, cut_off, members_parted, power_cut, power_cut_everywhere, full_disk, failed_sync,
    hung_disk, leaves, empty_disk, old_disk, flipped_bit, empty_disk_with_keeper_away,
    killed_after_keeper_restored,
]
