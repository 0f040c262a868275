"""The `site` run: every way in through gateways, under every fault and every step of an operator."""
import shutil

from lab_commands import wait_for
from readers import Readers
from site_devices import SiteDevices
from site_judge import judge_site
from site_rows import SiteRows
from site_takeovers import SiteTakeovers
from trial import Trial

OPERATIONS = ["handover", "retirement", "move", "edit", "kill a gateway"]  # Dealt more often.


class SiteTrial(Trial):
    def play(self, seconds: float, faults: int, scale: float, seed: int, only: list[str]) -> None:
        self.devices = SiteDevices(self.lab, self.record, scale, seed, self.spawn, self.cleanup)
        hosts = {entry["tags"].get("modbus_host") for one in self.campus.segments for entry in one["sensors"]}
        self.devices.serve_meters([int(host.partition(":")[2]) for host in hosts if host])
        self.begin_with(self.devices, self.campus.rounds_per_s)
        chaos = SiteTakeovers(self, self.devices, self.rows, seed, scale)
        chaos.kinds = {kind: chaos.kinds[kind] for kind in only or chaos.kinds}
        chaos.run(seconds, faults, more_cards=[] if only else 2 * OPERATIONS)

    def start_readers(self, readers: Readers) -> None:
        self.rows = SiteRows(readers)
        self.watchers.append(self.spawn(self.rows.watch))

    def check(self, end: int) -> None:
        self.readers.stopping.set()
        wait_for(lambda: not any(one.is_alive() for one in self.watchers), "the watchers to end")
        self.sources.close()
        shutil.copy(self.campus.path, self.record / "campus.json")
        for index, path in enumerate(self.lab.folder.glob("gateway-*/*/undelivered.csv")):
            shutil.copy(path, self.record / f"undelivered-{index}.csv")
        self.rows.write_record(end)
        breaches, counts = judge_site(self.record)
        self.breaches += breaches
        self.figures.update(counts + self.readers.seen)
