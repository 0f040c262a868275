"""The faults of gateways, with what an operator does: retirements, restores and edits of every kind."""
import json
import random
import signal
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Iterator

from acknowledgments import Event
from campus_model import Json
from chaos import Chaos, Taken
from gateway_chaos import GatewayChaos, PairFault
from gateway_pair import GatewayPair
from lab_commands import wait_for
from site_devices import SiteDevices
from site_judge import RETIREMENTS
from site_model import SEGMENTS, device_name
from site_rows import SiteRows
from trial import Trial


class SiteChaos(GatewayChaos):
    def __init__(self, trial: Trial, devices: SiteDevices, rows: SiteRows, seed: int, scale: float) -> None:
        super().__init__(trial, devices, seed, scale, fresh_s=0)
        self.moved_at = devices.moved_at
        self.rows = rows
        self.backups = 0
        of_gateways: dict[str, PairFault] = {"retirement": self.retire, "wiped gateway": self.wipe}
        if self.lab.links == "kernel":
            of_gateways["cut off a segment"] = self.cut_off
        self.kinds |= {kind: self.pair_fault(kind, "gateways", fault) for kind, fault in of_gateways.items()}
        self.kinds |= {"edit": self.add_or_remove_sensor, "new segment": self.add_or_empty_segment,
                       "move": self.move, "restore": self.restore}

    def recover(self) -> float:
        return Chaos.recover(self)

    @contextmanager
    def noted(self, kind: str, segments: list[int]) -> Iterator[Event]:
        """An event that may cost readings, of rounds that are not final yet."""
        event = Event(kind, segments, self.devices.now(), float("inf"), self.rows.final_below)
        self.devices.transcript.events.append(event)
        yield event
        event.ended = min(event.ended, self.devices.now())
        self.lab.note(str(event))

    def cut_off(self, pair: GatewayPair, dice: random.Random) -> None:
        self.strike(dice.choice(["cut", "cut-from", "cut-to"]), [dice.choice(pair.names)], dice)

    def await_successor(self, pair: GatewayPair, began: float) -> None:
        """One that is left alone during a restore waits for its partner, so that is started again."""
        events = self.devices.transcript.events
        wait_for(lambda: pair.active() or any(one.kind == "rejoin" and one.ended >= began for one in events),
                 f"the twin of {pair.name}")

    def segment_words(self, pair: GatewayPair) -> list[str]:
        names = [one["name"] for one in self.edited["segments"]
                 if one["sensors"] and one["name"][0] == pair.names[0][0]]
        return [word for name in names for word in ("--segment", name)]

    def retire_dead(self, pair: GatewayPair, dice: random.Random, is_wiped: bool) -> None:
        """Both hosts die, and are started again once they have been retired."""
        twin = dice.randrange(2)

        def retire() -> None:
            self.linger(dice)
            for each in (0, 1) if is_wiped else ():
                self.empty_spool(pair, each)
            wait_for(lambda: self.lab.attempt("retire", *self.segment_words(pair)), "`grove retire`")

        pair.restart(1 - twin, signal.SIGKILL, lambda: pair.restart(twin, signal.SIGKILL, retire))

    def give_up(self, pair: GatewayPair, dice: random.Random, is_wiped: bool) -> None:
        self.active_twin(pair)
        with self.reserve("the campus file"), self.noted("wipe" if is_wiped else "retire", pair.segments):
            self.retire_dead(pair, dice, is_wiped)
            wait_for(pair.active, f"{pair.name} to begin again")
        pair.await_two_copies()

    def retire(self, pair: GatewayPair, dice: random.Random) -> None:
        self.give_up(pair, dice, is_wiped=False)

    def wipe(self, pair: GatewayPair, dice: random.Random) -> None:
        self.give_up(pair, dice, is_wiped=True)

    def apply(self, what: str) -> None:
        path = self.lab.folder / "edited.json"
        path.write_text(json.dumps(self.edited))
        self.lab.await_leader()  # Without one, `grove apply` would keep `grove fault` waiting for 10 s.
        wait_for(lambda: self.lab.attempt("apply", path), "`grove apply` to succeed")
        self.lab.note(f"{what}, in round {self.devices.now():.0f}")

    @staticmethod
    def toggle(entries: list[Json], entry: Json) -> None:
        if entry in entries:
            entries.remove(entry)
        else:
            entries.append(entry)

    @staticmethod
    def dead_sensor(segment: str) -> Json:
        return {"name": f"{segment}-spare", "metric": "plain", "tags": {"id": "spare"}}

    def add_or_remove_sensor(self, dice: random.Random) -> None:
        segment = self.edited["segments"][dice.randrange(len(SEGMENTS))]
        with self.reserve("the campus file"):
            self.toggle(segment["sensors"], self.dead_sensor(segment["name"]))
            self.apply(f"edit {segment['name']}")

    def add_or_empty_segment(self, dice: random.Random) -> None:
        segments = self.edited["segments"]
        like = segments[dice.randrange(len(SEGMENTS))]
        name = f"{like['name']}-annex"
        with self.reserve("the campus file"):
            if all(one["name"] != name for one in segments):
                segments.append(like | {"name": name, "sensors": []})
            annex = next(one for one in segments if one["name"] == name)
            self.toggle(annex["sensors"], self.dead_sensor(name))
            self.apply(f"add or empty {name}")

    def move(self, dice: random.Random) -> None:
        mover = dice.randrange(len(SEGMENTS))
        name = f"{device_name(mover, 'mover')}.0"
        lists = [segment["sensors"] for segment in self.edited["segments"][:len(SEGMENTS)]]
        with self.reserve(name), ExitStack() as moving:
            with self.reserve("the campus file"):
                moving.enter_context(self.noted("move", [mover]))
                home, entry = next((one, entry) for one in lists for entry in one if entry["name"] == name)
                home.remove(entry)
                dice.choice([one for one in lists if one is not home]).append(entry)
                self.apply(f"move {name}")
            # The old gateway may take it for some seconds more.
            wait_for(lambda: self.has_moved(name), f"{name} to be moved")

    def has_moved(self, name: str) -> bool:
        """Every building serves by the new campus, and the sensor has been acknowledged since."""
        began = self.devices.now()
        time.sleep(2)
        mover = self.campus.sensors[self.campus.sensor_ids[name]].segment
        return all(pair.active() for pair in self.devices.pairs) and self.moved_at.get(mover, 0) > began + 15

    @contextmanager
    def await_turn(self, *names: str) -> Iterator[None]:
        def has_turn() -> bool:
            with suppress(Taken):
                turn.enter_context(self.reserve(*names))
                return True
            return False
        with ExitStack() as turn:
            wait_for(has_turn, f"other faults to leave {names}", 600)
            yield

    def restore(self, dice: random.Random) -> None:
        """By the steps of docs/backup.md. It may fall into any handover or return."""
        with self.reserve("a disk"), self.noted("restore", list(range(len(SEGMENTS)))) as event:
            self.backups += 1
            backup = self.lab.folder / f"backup-{self.backups}"
            with self.await_turn(*self.lab.replicas):
                self.lab.run("backup", backup)
                self.lab.note("backup")
            self.linger(dice)
            with ExitStack() as turns:
                for pair in self.devices.pairs:  # A machine that is lost during a restore needs a person.
                    turns.enter_context(self.await_turn(f"{pair.name}'s copies"))
                with self.await_turn("the campus file"), self.await_turn(*self.lab.replicas):
                    turns.enter_context(self.noted("rejoin", event.segments)).final_below = event.final_below
                    self.put_back(backup, event)
                self.trial.await_saved(int(self.devices.now()))

    def put_back(self, backup: Path, event: Event) -> None:
        with self.rows.restoring(event.final_below):
            for replica in self.lab.replicas:
                self.lab.fault("kill", replica)
            event.ended = self.devices.now()
            self.lab.run("restore", backup)
        for replica in self.lab.replicas:
            self.lab.fault("save-disk", replica)  # An old disk is one of this history.
            self.lab.fault("start", replica)
        self.apply("apply after the restore")
        for pair in self.devices.pairs:
            since = self.devices.transcript.events_between(event.began, event.ended, pair.segments[0])
            if since & RETIREMENTS:
                self.retire_again(pair)

    def retire_again(self, pair: GatewayPair) -> None:
        """The restore has undone a retirement. If the backup had it already, the command is refused."""
        self.lab.attempt("retire", *self.segment_words(pair))
        for one in self.edited["segments"]:
            if not one["sensors"] and one["name"][0] == pair.names[0][0]:
                self.lab.attempt("retire", "--segment", one["name"])
