"""A row that a sender has refused as overloaded never counts, even if the power fails at once."""
import os
import re
import subprocess
import sys
from pathlib import Path

from clusters import Clusters
from grove_client import Sender, Verdict
from site_steps import campus_of

FIRST_RUN = """
import os, signal, sys
from grove_client import Sender, Verdict
sender = Sender(sys.argv[1], ["x", "y", "z"], token=77, max_buffer_bytes=1)
os.kill(int(sys.argv[2]), signal.SIGSTOP)
sender.send(0, {"x": 1, "y": 1})
for number in range(1, 11):
    verdicts = sender.send(number, [1, 1, 1 if number == 10 else None], block=False).verdicts
    assert verdicts == {"x": Verdict.OVERLOADED, "y": Verdict.OVERLOADED}
os._exit(0)
"""


def drop_what_was_not_synced(folder: Path, trace: str) -> None:
    written: dict[str, int] = {}
    synced: dict[str, int] = {}
    for call, path, size, offset in re.findall(r'(\w+)\(\d+<(.*?)>(?:, ""\.*, (\d+), (\d+))?', trace):
        if call == "pwrite64":
            written[path] = int(offset) + int(size)
        else:
            synced[path] = written.get(path, 0)
    for file in folder.iterdir():
        os.truncate(file, synced.get(str(file), 0) if {str(folder), str(folder.parent)} <= set(synced) else 0)


def test_refused_rows_stay_refused_and_others_count(clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"], "u": ["z"]}), "--replicas", 1)
    subprocess.run(["strace", "-f", "-y", "-s0", "-o", tmp_path / "trace", "-e", "pwrite64,fsync,fdatasync",
                    sys.executable, "-c", FIRST_RUN, site.dir, str(site.nodes()["collector-1"]["pid"])],
                   env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}, check=True, timeout=60)
    trace = (tmp_path / "trace").read_text()
    drop_what_was_not_synced(site.dir / "senders", trace)
    for node in sorted(site.nodes(), reverse=True):
        site.fault("kill", node)
    site.up()

    for _ in range(2):
        again = Sender(site.dir, ["x", "y", "z"], token=77, token_was_granted=True)
        receipts = [again.send(number, [1, 1, 1 if number == 10 else None]) for number in range(1, 11)]
        again.flush(30)
        again.abandon()
        assert {receipt.verdicts[name] for receipt in receipts for name in "xy"} == {Verdict.LATE}
        assert receipts[-1].verdicts["z"] == Verdict.SAVED
    assert [row["group"]["id"] for row in site.results("--from", 1) if row["count"]] == ["z"]
    assert trace.count("fdatasync(") <= 10, "a round's segments share a sync"
