"""Faults at random. Each gateway, the relays, the replicas and the operator have a thread."""
import json
import random
import signal
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack
from typing import Callable, ContextManager

from estate import MACHINES, PATIENCE_S, RELAYS, REPLICAS, SEGMENTS, SENDERS_MACHINE, Estate, Host
from estate_readers import Reader, Tenant
from estate_senders import Source
from harness import wait_until
from tellings import LASTING_EDGE, LEVEL_SHIFT, LEVELS, TENANT, Loss, Record, Restore, values_of

DOOMED = "c"  # Only this site loses all its copies, so that nothing excuses the others.
HEARING_S = 30  # The manual lets a loss within seconds of a restore need a person.


class Faults:
    def __init__(self, estate: Estate, record: Record, left_out: list[str]) -> None:
        self.estate, self.record, self.left_out = estate, record, left_out
        self.cluster, self.network = estate.cluster, estate.network
        self.counts: Counter[str] = Counter()
        self.campus_lock = threading.Lock()
        self.restored_at = float("-inf")
        self.wants_loss = threading.Event()
        self.reader = Reader(estate, record)
        self.tenant = Tenant(estate, record, self.add_token("tenant"))
        self.revoked: dict[str, str] = {}  # Tokens, by name.

    def draw(self, dice: random.Random, target: str, *kinds: str) -> str:
        kind = dice.choice([kind for kind in kinds if kind not in self.left_out])
        self.counts[kind] += 1
        self.estate.note(f"{kind}: {target}")
        return kind

    @staticmethod
    def linger(dice: random.Random) -> None:
        time.sleep(dice.choice([0.05, 0.3, 1, 2, 3, 5, 8, 12]) * dice.uniform(0.7, 1.3))

    def attempt(self, *words: object) -> "subprocess.CompletedProcess[str]":
        done = self.cluster.run(*words, check=False, timeout_s=PATIENCE_S)
        self.estate.note(f"grove {words[0]} gave {done.returncode}: {(done.stdout + done.stderr)[:300]!r}")
        return done

    def insist(self, *words: object) -> str:
        def succeed() -> list[str]:
            # A command that waits for a leader would keep `grove fault` from starting one.
            self.reader.await_final_below()
            done = self.attempt(*words)
            return [done.stdout] if done.returncode == 0 else []

        return str(wait_until(succeed, f"grove {words[0]}", PATIENCE_S)[0])

    def absence(self, dice: random.Random, host: Host, site: str) -> ContextManager[None]:
        """Devices and the broker reach it through every cut."""
        peers = [one.name for one in self.estate.hosts[site]]
        ways: dict[str, Callable[[], ContextManager[None]]] = {
            "kill": host.ended, "stop": lambda: host.ended(signal.SIGTERM), "freeze": host.frozen,
            "cut": lambda: self.network.cut([host.name], MACHINES),
            "cut-peers": lambda: self.network.cut([host.name], peers),
            "cut-peer": lambda: self.network.cut([host.name], dice.sample(peers, 1)),
            "cut-uplink": lambda: self.network.cut([host.name], REPLICAS + RELAYS),
            "cut-site": lambda: self.network.cut(peers, REPLICAS + RELAYS)}
        return ways[self.draw(dice, f"{host.name}, {host.role()}", "kill", "freeze", *ways)]()

    def strike_gateway(self, site: str, dice: random.Random) -> None:
        """Hosts go away together, but lose a disk or hand over only while there are two copies."""
        began = time.monotonic()
        hosts = self.estate.hosts[site]
        host = dice.choice(hosts + [one for one in hosts if one.role() == "primary"] * 2)
        kinds = ["one-away", "several-away"] * 2 + ["handover", "empty-spool", "old-spool"]
        if site == DOOMED:
            kinds = ["all-lost"] + ([] if self.wants_loss.is_set() else kinds)
        kind = self.draw(dice, f"{host.name}, {host.role()}", *kinds)
        if kind == "all-lost":
            return self.lose_gateway(site, dice)
        with ExitStack() as away:
            if kind == "handover":
                away.enter_context(host.ended(signal.SIGUSR1))
            elif kind.endswith("spool"):
                files = host.read_disk() if kind == "old-spool" else {}
                self.linger(dice)
                self.await_whole(site, began)
                away.enter_context(host.ended())
                host.put_disk(files)
                self.estate.note(f"{host.name} has lost its disk")
            else:
                away.enter_context(self.absence(dice, host, site))
            for _ in range(dice.randint(1, 3) if kind == "several-away" else 0):
                self.linger(dice)
                host = dice.choice([one for one in hosts if one is not host])
                with away.pop_all():
                    away.enter_context(self.absence(dice, host, site))
                    self.linger(dice)
                self.estate.note(f"the earlier fault of gateway {site} ends")
            self.linger(dice)
        self.estate.note(f"{host.name} is back")
        time.sleep(dice.uniform(4, 6))  # The logs may still have the former roles.
        self.await_whole(site, began)

    def lose_gateway(self, site: str, dice: random.Random) -> None:
        """New machines take its place. One of the old may turn up again, with its spool."""
        hosts = dice.sample(self.estate.hosts[site], 3)
        for host in hosts:
            host.crash()
        loss = Loss(site, self.estate.now(), self.reader.await_final_below())
        self.record.losses.append(loss)
        with self.campus_lock:
            retire = "retire", "--segment", f"{site}1", "--segment", f"{site}2"
            # A predecessor that a restore waits for goes first, and alone.
            wait_until(lambda: "run this command again" not in self.insist(*retire), "its turn", PATIENCE_S)
            for host in hosts:
                if host is hosts[-1] and self.draw(dice, host.name, "turns-up", "stays-lost") == "turns-up":
                    self.linger(dice)
                else:
                    host.put_disk({})
                host.start()
            self.await_whole(site, time.monotonic())
        wait_until(lambda: all(self.is_taken(f"{site}{number}-punctual", loss.at) for number in (1, 2)),
                   "the successor to take readings", PATIENCE_S)
        loss.replaced_at = self.estate.now()
        self.estate.note(f"gateway {site} is replaced")
        self.wants_loss.clear()

    def is_taken(self, device: str, after: float) -> bool:
        return any(one.is_acknowledged and one.stamp > after for one in self.record.messages[device])

    def await_whole(self, site: str, began: float) -> None:
        healed = time.monotonic()

        def is_whole() -> bool:
            for host in self.estate.hosts[site]:
                assert host.process.poll() is None, f"{host.name} ended by itself"
            if began < self.restored_at + HEARING_S and time.monotonic() > healed + HEARING_S:
                retire = "retire", "--segment", f"{site}1"
                if "the copy that is left" in self.attempt(*retire, "--dry-run").stdout:
                    was_retired = self.attempt(*retire).returncode == 0
                    self.counts["needed a person"] += was_retired
                time.sleep(5)
            return self.estate.is_whole(site)

        wait_until(is_whole, f"gateway {site} to have two copies and a spare", PATIENCE_S)

    def strike_node(self, dice: random.Random, node: str, kind: str) -> None:
        if kind.startswith("cut"):
            with self.network.cut([node], dice.choice([MACHINES, REPLICAS, RELAYS])):
                self.linger(dice)
        else:
            self.cluster.fault(kind.rpartition("-")[0], node)
            self.linger(dice)
            self.cluster.fault("resume", node) if kind.startswith("pause") else self.estate.start(node)
        self.estate.note(f"{node} is back")

    def strike_relay(self, relays: list[str], dice: random.Random) -> None:
        relay = dice.choice(relays)
        self.strike_node(dice, relay, self.draw(dice, relay, "kill-relay", "pause-relay", "cut-relay"))
        self.linger(dice)

    def strike_sender(self, sources: list[Source], dice: random.Random) -> None:
        struck = dice.sample(sources, dice.randint(1, len(sources)))
        with ExitStack() as away:
            if self.draw(dice, " ".join(one.name for one in struck), "crash", "cut-and-crash") != "crash":
                away.enter_context(self.network.cut([SENDERS_MACHINE], dice.choice([RELAYS, RELAYS[:2]])))
                self.linger(dice)
            for source in struck:
                source.must_crash.set()
            self.linger(dice)
        time.sleep(dice.uniform(0, 10))

    def strike_replica(self, dice: random.Random) -> None:
        replica = dice.choice(REPLICAS)
        kind = self.draw(dice, replica, "kill-replica", "pause-replica", "cut-replica", "wipe-replica",
                         "restore-disk-replica", "power-cut", "restore", "restore-after-loss")
        if kind in ("restore", "restore-after-loss"):
            self.restore(dice, kind != "restore" and "all-lost" not in self.left_out)
        elif kind == "power-cut":
            self.restart_replicas(lambda: self.linger(dice))
        else:
            if kind == "restore-disk-replica":
                self.cluster.fault("save-disk", replica)
                self.linger(dice)
            self.strike_node(dice, replica, kind)
        wait_until(lambda: min(map(self.reader.final_below, range(3))) >= 0, "all replicas", PATIENCE_S)
        time.sleep(dice.uniform(2, 10))

    def restart_replicas(self, meanwhile: Callable[[], object]) -> None:
        for replica in REPLICAS:
            self.cluster.fault("kill", replica)
        meanwhile()
        for replica in REPLICAS:
            self.estate.start(replica)
        self.estate.note("all replicas are back")

    def restore(self, dice: random.Random, after_loss: bool) -> None:
        backup = self.estate.folder / f"backup-{self.estate.restores}"
        began, final_below = self.estate.now(), self.reader.await_final_below()
        self.insist("backup", backup)
        if after_loss:
            self.wants_loss.set()
            deadline = time.monotonic() + 60
            wait_until(lambda: not self.wants_loss.is_set() or time.monotonic() > deadline, "a loss", 90)
        time.sleep(dice.uniform(0, 25))
        with self.campus_lock:
            self.tenant.suspensions += 1
            self.estate.restores += 1
            self.restart_replicas(lambda: self.cluster.run("restore", backup))
            self.estate.restores += 1
            self.restored_at = time.monotonic()
            self.record.restores.append(Restore(began, final_below, self.estate.now()))
            self.apply()
            self.resume_tokens()
            self.tenant.suspensions += 1

    def add_token(self, name: str) -> str:
        """Empty if that fails."""
        done = self.cluster.run("token", "add", name, "--tag", f"shade={TENANT}", check=False)
        return done.stdout.split()[-1] if done.returncode == 0 else ""

    def revoke(self, name: str) -> None:
        wait_until(lambda: name not in self.insist("token", "list").split()
                   or self.attempt("token", "revoke", name).returncode == 0, "a revocation", PATIENCE_S)

    def resume_tokens(self) -> None:
        self.tenant.try_token(self.tenant.token, "suspended")
        for name in self.revoked.keys() & self.insist("token", "list").split():
            self.revoke(name)
        self.insist("token", "vouch")  # Every edit has come back from the directory that made it.
        self.insist("token", "resume")

    def lend_token(self, dice: random.Random) -> None:
        name = f"guest-{self.estate.now():.0f}"
        with self.campus_lock:
            self.reader.await_final_below()
            if not (token := self.add_token(name)):
                return
            self.tenant.try_token(token, "valid")
        self.linger(dice)
        with self.campus_lock:
            self.revoke(name)
            self.revoked[name] = token
        for _ in range(10):
            for each in token, random.choice(list(self.revoked.values())):
                self.tenant.try_token(each, "revoked")
            time.sleep(1)

    def apply(self) -> None:
        self.cluster.campus_file.write_text(json.dumps(self.estate.campus))
        self.insist("apply", self.cluster.campus_file)

    def round_of_last_edit(self) -> int:
        """The directory's record of an edit begins with it, as a varint."""
        record = max((self.cluster.dir / "edits").iterdir(), key=lambda file: int(file.name)).read_bytes()
        size = next(place for place, byte in enumerate(record) if byte < 128) + 1
        return sum((byte & 127) << 7 * place for place, byte in enumerate(record[:size]))

    def note_letting(self, device: str) -> None:
        shades = {entry["tags"]["shade"] for segment in self.estate.campus["segments"]
                  for entry in segment["sensors"] if entry["tags"]["device"] == device}
        self.record.lettings.setdefault(device, []).append((self.round_of_last_edit(), TENANT in shades))

    def draw_edges(self, dice: random.Random) -> tuple[int, ...]:
        """Some equal values that are about to be sent."""
        levels = [level << LEVEL_SHIFT for level in dice.sample(range(1, LEVELS), dice.randrange(6))]
        return tuple(sorted({LASTING_EDGE, *levels, *values_of(int(self.estate.now()) + 50, 0b11)}))

    def edit(self, dice: random.Random) -> None:
        segments = self.estate.campus["segments"]
        with self.campus_lock:
            kind = self.draw(dice, "the campus", "move", "move-within", "regroup", "widen", "bands")
            home, device = dice.choice([(one, device) for one in segments for device in one["sensors"][1:]
                                        if kind != "move" or "mover" in device["name"]])
            if kind == "widen":
                self.estate.campus["metrics"][0]["min"] -= 1
            elif kind == "bands":
                self.record.edges.append(self.draw_edges(dice))
                self.estate.campus["metrics"][0]["bands"] = self.record.edges[-1]
            elif kind == "regroup":
                device["tags"]["shade"] = str(1 - int(device["tags"]["shade"]))
            else:
                home["sensors"].remove(device)
                home = dice.choice([one for one in segments if one is not home and (
                    one["name"] in SEGMENTS if kind == "move" else one["name"][0] == home["name"][0])])
                home["sensors"].append(device)
            self.estate.note(f"{device['name']} is in {home['name']}")
            self.apply()
            if kind == "regroup":
                self.note_letting(device["tags"]["device"])
        time.sleep(dice.choice([0, 1, 5, 10, 20, 30]))
