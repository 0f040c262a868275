"""Handovers and retirements that meet trouble: a crash, a dead standby, a cut, or an owner that lives on."""
import random
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager
from typing import Iterator

from campus_model import demand
from chaos import Taken
from gateway_chaos import PairFault
from gateway_pair import GatewayPair
from lab_commands import PATIENCE_S, gateway_flags, wait_for
from site_chaos import SiteChaos
from site_devices import SiteDevices
from site_rows import SiteRows
from trial import Trial

OUT_OF_REACH_S = 13  # A gateway gives a segment up after 10 s, at any scale.


class SiteTakeovers(SiteChaos):
    def __init__(self, trial: Trial, devices: SiteDevices, rows: SiteRows, seed: int, scale: float) -> None:
        super().__init__(trial, devices, rows, seed, scale)
        self.ordered_at: dict[str, float] = {}  # Each pair's last SIGUSR1.
        faults: dict[str, PairFault] = {
            "crash in a handover": self.crash_in_handover, "handover to the dead": self.hand_over_to_the_dead,
            "forced retirement": self.retire_the_living}
        if self.lab.links == "kernel":
            faults |= {"handover in a cut": self.hand_over_in_cut, "takeover in a cut": self.take_over_in_cut,
                       "retirement in a cut": self.retire_in_cut}
        self.kinds |= {kind: self.pair_fault(kind, "gateways", fault) for kind, fault in faults.items()}

    def recover(self) -> float:
        """Then every gateway is in reach, so none may be retired without `--force`."""
        recovery_s = super().recover()
        pair = self.dice.choice(self.devices.pairs)
        wait_for(pair.active, f"{pair.name} to serve")
        done = subprocess.run(self.lab.command("retire", *self.segment_words(pair)), capture_output=True,
                              text=True, timeout=PATIENCE_S)
        is_spared = "--force" in done.stderr if done.returncode else (
            "Nothing is given up" in done.stdout and "No longer waiting" not in done.stdout)
        demand(is_spared, f"live {pair.name} was not spared: {done}")
        return recovery_s

    def owner_with_standby(self, pair: GatewayPair) -> int:
        twin = self.active_twin(pair)
        if not gateway_flags(pair.ports[1 - twin], "standby"):
            raise Taken
        return twin

    @contextmanager
    def one_segment_cut(self, pair: GatewayPair, dice: random.Random) -> Iterator[None]:
        segment = dice.choice(pair.names)
        with self.reserve(segment):
            self.lab.fault("cut", segment)
            time.sleep(dice.uniform(0, 5))
            yield
            time.sleep(dice.uniform(0.3, 1.2) * OUT_OF_REACH_S)
            self.lab.fault("heal", segment)

    def order_away(self, pair: GatewayPair, twin: int) -> None:
        self.ordered_at[pair.name] = self.devices.now()
        pair.stopped.add(pair.processes[twin])
        pair.processes[twin].send_signal(signal.SIGUSR1)

    def await_exit(self, pair: GatewayPair, twin: int) -> None:
        code = pair.processes[twin].wait(PATIENCE_S)
        demand(code == 0, f"{pair.name} exited with {code} after a handover")
        pair.listeners[twin].join()
        self.await_successor(pair, self.ordered_at[pair.name])
        pair.start(twin)

    def crash_in_handover(self, pair: GatewayPair, dice: random.Random) -> None:
        twin = self.owner_with_standby(pair)
        self.order_away(pair, twin)
        time.sleep(10**dice.uniform(-2.5, 0))
        if dice.random() < 0.5:
            pair.restart(1 - twin, signal.SIGKILL, lambda: self.linger(dice))
            self.await_exit(pair, twin)
            return
        pair.processes[twin].kill()  # It may have left already.
        pair.processes[twin].wait()
        pair.listeners[twin].join()
        self.linger(dice)
        pair.start(twin)
        wait_for(pair.active, f"one of {pair.name} to serve")

    def hand_over_to_the_dead(self, pair: GatewayPair, dice: random.Random) -> None:
        twin = self.owner_with_standby(pair)

        def hand_over() -> None:
            self.order_away(pair, twin)
            self.linger(dice)
        pair.restart(1 - twin, signal.SIGKILL, hand_over)
        self.await_exit(pair, twin)

    def hand_over_in_cut(self, pair: GatewayPair, dice: random.Random) -> None:
        twin = self.owner_with_standby(pair)
        with self.one_segment_cut(pair, dice):
            self.order_away(pair, twin)
        self.await_exit(pair, twin)

    def take_over_in_cut(self, pair: GatewayPair, dice: random.Random) -> None:
        """The standby must serve without one segment, and lose none of that segment's readings."""
        twin = self.owner_with_standby(pair)
        with self.reserve(f"{pair.name}'s copies"):
            pair.await_two_copies()
            with self.one_segment_cut(pair, dice):
                pair.restart(twin, signal.SIGKILL, lambda: self.await_hosts(
                    pair, lambda: gateway_flags(pair.ports[1 - twin], "broker_connected"), "go on in a cut",
                    time.monotonic()))
            pair.await_two_copies()

    def retire_in_cut(self, pair: GatewayPair, dice: random.Random) -> None:
        """The new machines must serve without one segment. They may refuse readings, and lose none."""
        self.owner_with_standby(pair)
        with self.reserve("the campus file"), ExitStack() as without_leases:
            with self.one_segment_cut(pair, dice):
                without_leases.enter_context(self.noted("unseated", pair.segments))
                with self.noted("wipe", pair.segments):
                    self.retire_dead(pair, dice, is_wiped=True)
                wait_for(lambda: any(gateway_flags(port, "broker_connected") for port in pair.ports),
                         f"{pair.name} to begin again in a cut")
            wait_for(pair.active, f"{pair.name} to get every lease")
        pair.await_two_copies()

    def retire_the_living(self, pair: GatewayPair, dice: random.Random) -> None:
        """It runs on, and must acknowledge nothing that it cannot deliver once one of the two serves."""
        self.owner_with_standby(pair)
        with self.reserve("the campus file"), self.noted("retire", pair.segments):
            words = self.segment_words(pair)
            wait_for(lambda: self.lab.attempt("retire", "--force", *words), "`grove retire --force`")
            wait_for(lambda: len(pair.active()) == 1 and any(
                gateway_flags(port, "standby") for port in pair.ports), f"one of {pair.name} to serve")
