#!/usr/bin/python3
"""Makes the sample of a spool in which release 0.3.0 kept one node's birth, and another's waiting data:

    GROVE=OLD/build/grove tests/e2e/support/sparkplug_sample.py tests/e2e/samples/sparkplug-0.3.0.tar.xz
"""
import fcntl
import json
import subprocess
import sys
import tarfile
import tempfile
from contextlib import ExitStack
from pathlib import Path

from gateway_harness import Broker, Gateway, now_ms
from harness import Cluster
from site_steps import campus_of, pause

WAITING = 20
# A birth belongs to a broker's session, so the sample has the broker's file, and needs its address.
HOST, PORT = "127.0.3.3", 1884
OPTIONS = ("--mqtt", f"mqtt://{HOST}:{PORT}", "--sparkplug")


def start_broker(cleanup: ExitStack, folder: Path) -> Broker:
    fcntl.flock(cleanup.enter_context(open(f"/tmp/grove-test-{HOST}.lock", "w")), fcntl.LOCK_EX)
    return Broker(cleanup, folder, f"listener {PORT} {HOST}\nallow_anonymous true")


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number // 128)


def publish(broker: Broker, kind: str, node: str, sequence: int, value: int) -> None:
    """The Int32 metric `t`, under an alias. A real node could not go on with a stored sequence."""
    metric = b"\x0a\x01t" * (kind == "NBIRTH") + b"\x10\x07\x20\x03\x50" + varint(value)
    payload = b"\x08" + varint(now_ms()) + b"\x12" + varint(len(metric)) + metric + b"\x18" + varint(sequence)
    topic = f"spBv1.0/plant/{kind}/{node}"
    subprocess.run(f"mosquitto_pub -h 127.0.0.1 -p {broker.port} -q 1 -s -t {topic}".split(), input=payload,
                   check=True)


def make_sample(archive: Path, folder: Path) -> None:
    site = Cluster(folder / "run", folder / "campus.json")
    site.campus_file.write_text(json.dumps(campus_of({"s": ["plant.known.t", "plant.gappy.t"]})))
    site.up("--replicas", 1)
    with ExitStack() as cleanup:
        cleanup.callback(site.down)
        broker = start_broker(cleanup, folder)
        gateway = Gateway(cleanup, site, *OPTIONS, "--spool", folder / "spool", segment="s").ready()
        publish(broker, "NBIRTH", "gappy", 0, 1)
        for sequence in range(2, 2 + WAITING):
            pause(0.1)
            publish(broker, "NDATA", "gappy", sequence, 2)
        publish(broker, "NBIRTH", "known", 0, 1)
        assert gateway.tally(2) == {"saved": 2}
        gateway.crash()
        broker.process.terminate()
        broker.process.wait()
    (site.dir / "data/collector-1/clock").unlink(missing_ok=True)
    with tarfile.open(archive, "w:xz") as sample:
        for path in (site.campus_file, site.dir / "campus.numbered", site.dir / "data", folder / "spool",
                     folder / "mosquitto.db"):
            sample.add(path, path.name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make_sample(Path(sys.argv[1]), Path(scratch))
