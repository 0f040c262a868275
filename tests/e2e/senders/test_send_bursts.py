"""A stream whose rounds come in bursts, as from a poller."""
import os
import subprocess

from clusters import Clusters
from harness import GROVE, wait_until
from site_steps import campus_of, final_rows

SENSORS = [f"x{index}" for index in range(9)]


def sockets_of(pid: int) -> set[str]:
    def target(name: str) -> str:
        try:
            return os.readlink(f"/proc/{pid}/fd/{name}")
        except FileNotFoundError:
            return ""
    return {name for name in map(target, os.listdir(f"/proc/{pid}/fd")) if name.startswith("socket:")}


def test_it_stops_taking_new_leases(clusters: Clusters) -> None:
    """Each lease has its own connection, and stays in the collector's memory."""
    site = clusters.up(campus_of({"s": SENSORS}), "--replicas", 1)
    verdicts = site.dir / "verdicts"
    with verdicts.open("w") as out, subprocess.Popen([GROVE, "send", "-", "--dir", site.dir], text=True,
                                                     stdin=subprocess.PIPE, stdout=out) as sender:
        assert sender.stdin
        sender.stdin.write("round,sensor,value\n")
        sockets = []
        for number in range(5):
            for index, name in enumerate(SENSORS):
                sender.stdin.write(f"{number},{name},20\n")
                sender.stdin.flush()
                earlier = number * len(SENSORS) + index
                wait_until(lambda: verdicts.read_text().count("saved") > earlier, "a verdict")
            sockets.append(sockets_of(sender.pid))
    # A connection may also be made anew on a busy machine, but not all of them in both rounds.
    assert sockets[-1] & sockets[-2] or sockets[-2] & sockets[-3]
    assert len(final_rows(site, 0, 5)) == 5 * len(SENSORS)
