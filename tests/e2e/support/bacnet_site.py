"""BACnet/IP devices on loopback, played by npm's @bacnet-js/client, and tshark to read what they get."""
import json
import struct
import subprocess
from contextlib import ExitStack
from pathlib import Path

from harness import PEERS, Json, grove
from ports import free_port

BBMD = "127.0.9.1"


class Building:
    def __init__(self, cleanup: ExitStack, folder: Path, *devices: Json, processes: int = 1) -> None:
        """Devices are numbered from 1, and the Nth is at 127.0.1.N unless it says otherwise."""
        self.folder = folder
        self.port = free_port()
        self.here = f"127.0.0.1:{self.port}"
        self.subnet = f"127.0.0.0/8:{self.port}"
        self.bbmd = f"{BBMD}:{self.port}"
        self.points = folder / "points.csv"
        numbered = [{"instance": number, "host": f"127.0.1.{number}", **device}
                    for number, device in enumerate(devices, 1)]
        self.processes = [self.play(cleanup, numbered[first::processes]) for first in range(processes)]

    def play(self, cleanup: ExitStack, devices: list[Json]) -> "subprocess.Popen[str]":
        site = self.folder / "site.json"
        site.write_text(json.dumps({"port": self.port, "bbmd": BBMD, "devices": devices}))
        process = cleanup.enter_context(subprocess.Popen(
            ["node", PEERS / "bacnet/devices.js", site, self.folder / "capture"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        cleanup.callback(process.kill)
        assert process.stdout and process.stdout.readline() == "ready\n"
        return process

    def host(self, instance: int) -> str:
        return f"127.0.1.{instance}:{self.port}"

    def change(self, instance: int, **change: object) -> None:
        process = self.processes[(instance - 1) % len(self.processes)]
        print(json.dumps({"instance": instance, **change}), file=process.stdin, flush=True)
        assert process.stdout and process.stdout.readline() == "done\n"

    def discover(self, *options: object, check: bool = True) -> "subprocess.CompletedProcess[str]":
        return grove("discover", *options, "--bacnet", self.here, "-o", self.points, check=check)

    def imported(self, *options: object) -> Json:
        links, campus = self.folder / "links.csv", self.folder / "imported.json"
        links.write_text("a,b,mbps\nbuilding,collector,100\n")
        grove("import", self.points, links, *options, "-o", campus)
        return json.loads(campus.read_text())

    def received(self) -> list[tuple[str, bytes]]:
        """Each datagram so far, with its sender's address."""
        lines = (self.folder / "capture").read_text().split("\n")[:-1]
        return [(sender, bytes.fromhex(digits)) for sender, digits in map(str.split, lines)]

    def dissected(self) -> str:
        raw_ip, udp = 101, 17
        capture = struct.pack("<IHH8xII", 0xa1b2c3d4, 2, 4, 65535, raw_ip)
        for _, datagram in self.received():
            size = 28 + len(datagram)
            capture += struct.pack("<8xII", size, size)
            capture += struct.pack(">BxH4xBB10xHHH2x", 0x45, size, 64, udp, 47808, 47808, size - 20)
            capture += datagram
        return subprocess.run(["tshark", "-n", "-V", "-r", "-"], input=capture, capture_output=True,
                              check=True).stdout.decode()
