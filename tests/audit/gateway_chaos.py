"""The seeded faults, with those of gateways and brokers, and outages that last for several graces."""
import json
import os
import random
import signal
import statistics
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Callable, Iterator

from acknowledgments import Event
from campus_model import demand
from chaos import Chaos, Fault, Taken
from devices import Devices
from gateway_pair import GatewayPair
from lab_commands import PATIENCE_S, gateway_flags, wait_for
from trial import Trial

OUTAGE_GRACES = 5
CALM_S = 3
HEARING_S = 15  # For both hosts to hear of a restore.
LATE_MEAN_S, LATE_P99_S = 1, 2  # Late readings wait for a later row.
PairFault = Callable[[GatewayPair, random.Random], None]
Loss = Callable[[GatewayPair, int, Fault, random.Random], None]  # Keeps a twin away for a wait.


def roll_back(folder: Path, files: dict[Path, bytes]) -> None:
    """In place, as a disk's snapshot would be. A new folder would count as a moved spool."""
    for path in [path for path in folder.rglob("*") if path.is_file() and path not in files]:
        path.unlink()
    for path, content in files.items():
        path.write_bytes(content)


class GatewayChaos(Chaos):
    def __init__(self, trial: Trial, devices: Devices, seed: int, scale: float, fresh_s: float) -> None:
        super().__init__(trial, seed, gap_s=1.5 * scale, longest_s=6 * scale)
        self.devices = devices
        self.fresh_s = fresh_s
        self.waits_s: list[float] = []
        self.late_waits_s: list[float] = []  # Of readings that came after their rounds' ends.
        self.edited = json.loads(self.campus.path.read_text())
        self.removed: dict[int, object] = {}  # The spare sensors' entries, by segment.
        del self.kinds["source crash"], self.kinds["twin"]
        of_gateways: dict[str, PairFault] = {
            "kill a gateway": self.stop(signal.SIGKILL, self.linger),
            "restart a gateway": self.stop(signal.SIGTERM, self.linger),
            "pause a gateway": self.pause(self.linger),
            "gateway outage": self.stop(signal.SIGKILL, self.outage),
            "frozen gateway": self.pause(self.outage),
            "kill a standby": self.kill_standby, "handover": self.hand_over, "edit": self.edit,
            "stray send": self.stray_send,
            "dead machine": self.lose_machine(self.dead), "frozen machine": self.lose_machine(self.frozen),
            "empty spool": self.lose_machine(self.emptied), "old spool": self.lose_machine(self.rolled_back)}
        of_brokers: dict[str, PairFault] = {
            "broker restart": self.stop_broker(signal.SIGTERM),
            "broker crash": self.stop_broker(signal.SIGKILL),
            "broker pause": self.pause_broker, "lost PUBACKs": self.lose_pubacks}
        for target, faults in (("gateways", of_gateways), ("broker", of_brokers)):
            self.kinds |= {kind: self.pair_fault(kind, target, fault) for kind, fault in faults.items()}
        self.kinds |= {"building outage": self.building_outage, "collector outage": self.collector_outage}

    def pair_fault(self, kind: str, target: str, fault: PairFault) -> Fault:
        def strike(dice: random.Random) -> None:
            pair = dice.choice(self.devices.pairs)
            with self.reserve(f"{pair.name}'s {target}"), self.event(kind, pair):
                fault(pair, dice)
        return strike

    @contextmanager
    def event(self, kind: str, pair: GatewayPair) -> Iterator[None]:
        event = Event(kind, pair.segments, self.devices.now(), float("inf"))
        self.devices.transcript.events.append(event)
        try:
            yield
        except Taken:
            self.devices.transcript.events.remove(event)
            raise
        event.ended = self.devices.now()
        self.lab.note(f"{kind} at {pair.name} in rounds {event.began:.0f} to {event.ended:.0f}")

    def outage(self, _: random.Random) -> None:
        time.sleep(OUTAGE_GRACES * self.campus.grace_s)

    @staticmethod
    def active_twin(pair: GatewayPair) -> int:
        if not (active := pair.active()):
            raise Taken
        return active[0]

    def stop(self, by: signal.Signals, wait: Fault) -> PairFault:
        return lambda pair, dice: pair.restart(self.active_twin(pair), by, lambda: wait(dice))

    def pause(self, wait: Fault) -> PairFault:
        return lambda pair, dice: self.freeze(pair.processes[self.active_twin(pair)], wait, dice)

    @staticmethod
    def freeze(process: subprocess.Popen[str], wait: Fault, dice: random.Random) -> None:
        process.send_signal(signal.SIGSTOP)
        wait(dice)
        process.send_signal(signal.SIGCONT)

    def lose_machine(self, loss: Loss) -> PairFault:
        """The promise covers one at a time. Nobody acts, and most stay away until the other has gone on."""
        def fault(pair: GatewayPair, dice: random.Random) -> None:
            twin = self.active_twin(pair) ^ (dice.random() < 0.3)
            lost_at = time.monotonic()

            def is_alone() -> bool:
                return gateway_flags(pair.ports[1 - twin], "attached", "broker_connected", "copies")

            def await_survivor(_: random.Random) -> None:
                self.await_hosts(pair, is_alone, f"go on with host {1 - twin} alone", lost_at)
                self.linger(dice)

            with self.reserve(f"{pair.name}'s copies"):
                if not pair.has_two_copies():
                    raise Taken
                self.lab.note(f"lose host {twin} of {pair.name}")
                loss(pair, twin, await_survivor if dice.random() < 0.7 else self.linger, dice)
                self.await_hosts(pair, pair.has_two_copies, "have two copies", lost_at)
        return fault

    def await_hosts(self, pair: GatewayPair, is_done: Callable[[], bool], what: str, lost_at: float) -> None:
        """Only a loss that meets a restore or an override may need a person, and that excuses no reading."""
        def look() -> bool:
            restored_at, retire = self.lab.restored_at, ("retire", "--segment", pair.names[0])
            if lost_at < restored_at + HEARING_S and time.monotonic() > max(lost_at, restored_at) + HEARING_S:
                advice = subprocess.run(self.lab.command(*retire, "--dry-run"), capture_output=True)
                if b"the copy that is left" in advice.stdout and self.lab.attempt(*retire):
                    self.lab.note(f"keep the last copy of {pair.name}")
            return is_done()
        wait_for(lambda: is_done() or look(), f"{pair.name} to {what}")

    def dead(self, pair: GatewayPair, twin: int, wait: Fault, dice: random.Random) -> None:
        pair.restart(twin, signal.SIGKILL, lambda: wait(dice))

    def frozen(self, pair: GatewayPair, twin: int, wait: Fault, dice: random.Random) -> None:
        self.freeze(pair.processes[twin], wait, dice)

    def emptied(self, pair: GatewayPair, twin: int, wait: Fault, dice: random.Random) -> None:
        def meanwhile() -> None:
            self.empty_spool(pair, twin)
            wait(dice)
        pair.restart(twin, signal.SIGKILL, meanwhile)

    def rolled_back(self, pair: GatewayPair, twin: int, wait: Fault, dice: random.Random) -> None:
        files: dict[Path, bytes] = {}

        def copy(_: random.Random) -> None:
            os.waitid(os.P_PID, pair.processes[twin].pid, os.WSTOPPED)
            files.update({path: path.read_bytes() for path in pair.spool(twin).rglob("*") if path.is_file()})

        def meanwhile() -> None:
            roll_back(pair.spool(twin), files)
            wait(dice)
        self.freeze(pair.processes[twin], copy, dice)
        self.outage(dice)
        pair.restart(twin, signal.SIGKILL, meanwhile)

    @staticmethod
    def empty_spool(pair: GatewayPair, twin: int) -> None:
        """The judge still reads its undelivered.csv."""
        pair.spool(twin).rename(pair.folder / f"lost-{time.monotonic()}")

    def kill_standby(self, pair: GatewayPair, dice: random.Random) -> None:
        pair.restart(1 - self.active_twin(pair), signal.SIGKILL, lambda: self.linger(dice))

    def hand_over(self, pair: GatewayPair, _: random.Random) -> None:
        twin = self.active_twin(pair)
        if not gateway_flags(pair.ports[1 - twin], "standby"):
            raise Taken  # With no successor, SIGUSR1 stops a gateway for good and seals its rounds.
        began = self.devices.now()
        pair.restart(twin, signal.SIGUSR1, lambda: self.await_successor(pair, began))

    def await_successor(self, pair: GatewayPair, began: float) -> None:
        wait_for(pair.active, f"the twin of {pair.name}, since round {began:.0f}")

    def edit(self, pair: GatewayPair, dice: random.Random) -> None:
        """Removes a segment's spare sensor, or puts it back, while the device goes on sending."""
        segment = dice.choice(pair.segments)
        if segment not in self.devices.spare_is_taken:
            raise Taken
        with self.reserve("the campus file"):
            sensors = self.edited["segments"][segment]["sensors"]
            if is_back := segment in self.removed:
                sensors.append(self.removed.pop(segment))
            else:
                self.removed[segment] = sensors.pop()
            path = self.lab.folder / "edited.json"
            path.write_text(json.dumps(self.edited))
            wait_for(lambda: self.lab.attempt("apply", path), "`grove apply` to succeed")
            wait_for(lambda: self.devices.spare_is_taken[segment] == is_back and pair.active(),
                     f"{pair.name} to follow the edit")

    def stray_send(self, pair: GatewayPair, dice: random.Random) -> None:
        sensor = self.campus.sensors[self.campus.first_sensors[dice.choice(pair.segments)]].name
        reading = f"round,sensor,value\n{int(self.devices.now()) + 5},{sensor},1\n"
        done = subprocess.run(self.lab.command("send", "-"), input=reading, capture_output=True, text=True,
                              timeout=PATIENCE_S)
        demand("refused:held" in done.stdout, f"a stray `grove send` heard {done.stdout!r} {done.stderr!r}")

    def stop_broker(self, by: signal.Signals) -> PairFault:
        def fault(pair: GatewayPair, dice: random.Random) -> None:
            pair.broker.process.send_signal(by)
            pair.broker.process.wait()
            self.linger(dice)
            pair.broker.start()
            time.sleep(1)  # For the gateway to return, so that it is never away for the campus's `outage_s`.
        return fault

    def pause_broker(self, pair: GatewayPair, dice: random.Random) -> None:
        self.freeze(pair.broker.process, self.linger, dice)

    def lose_pubacks(self, pair: GatewayPair, dice: random.Random) -> None:
        for _ in range(3):
            pair.tap.loses_answers = True
            time.sleep(dice.uniform(0.3, 0.8))
            pair.tap.reset_connections()
            time.sleep(1)

    def building_outage(self, dice: random.Random) -> None:
        segments = dice.choice(self.devices.pairs).segments
        relays = {relay for one in segments for relay in self.campus.segments[one]["relays"]}
        self.strike("kill", sorted(relays), dice, self.outage)

    def collector_outage(self, dice: random.Random) -> None:
        self.strike("kill", self.lab.replicas, dice, self.outage)

    def recover(self) -> float:
        """Then all is calm, and readings must be saved at once although sensors are dead and late."""
        recovery_s = super().recover()
        began = self.devices.now()
        time.sleep(CALM_S)
        ended = self.devices.now()
        time.sleep(LATE_P99_S + self.fresh_s)
        waits_s = self.devices.waits_s(began, ended, are_late=False)
        demand(waits_s, "nothing was acknowledged while all was calm")
        self.waits_s += waits_s
        self.late_waits_s += self.devices.waits_s(began, ended, are_late=True)
        return recovery_s

    def judge_freshness(self) -> None:
        percentiles = statistics.quantiles(self.waits_s, n=100)
        self.trial.figures["ms to saved when calm"] = {
            f"p{rank}": round(1000 * percentiles[rank - 1]) for rank in (50, 90, 99)}
        mean_s, p99_s = statistics.mean(self.late_waits_s), statistics.quantiles(self.late_waits_s, n=100)[98]
        self.trial.figures["ms to saved when late"] = {
            "mean": round(1000 * mean_s), "p99": round(1000 * p99_s)}
        demand(mean_s <= max(LATE_MEAN_S, self.fresh_s) and p99_s <= max(LATE_P99_S, 2 * self.fresh_s),
               f"stale: late readings waited {mean_s:.2f} s, and one in a hundred {p99_s:.2f} s, while calm")
        demand(percentiles[89] <= self.fresh_s, f"stale: a tenth waited {percentiles[89]:.2f} s while calm")
