"""How a Python sender holds its sensors: binding, lapsed, and across forks and exits."""
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from clusters import Clusters
from grove_client import GroveError, Query, Reader, Sender, Unavailable, Verdict
from harness import ROOT, Cluster, small_campus, wait_until
from python_totals import PATIENCE_S, SENSORS, final_totals

GRACE_S = 0.5
OWN, OTHERS = SENSORS[:2], SENSORS[2:]


@pytest.fixture
def impatient(clusters: Clusters) -> Cluster:
    return clusters.up({**small_campus(), "grace_s": GRACE_S, "outage_s": GRACE_S})


def run_python(cluster: Cluster, program: str) -> "subprocess.CompletedProcess[str]":
    start = f"import os, sys\nfrom grove_client import *\ndirectory, sensors = {str(cluster.dir)!r}, {OWN}\n"
    return subprocess.run([sys.executable, "-c", start + program], text=True, capture_output=True,
                          env={**os.environ, "PYTHONPATH": str(ROOT / "clients/python/src")},
                          timeout=PATIENCE_S)


def expect_rounds_to_wait(cluster: Cluster, first: int, end: int) -> None:
    """The other sensors report up to `end`, and several graces later `first` is still open."""
    with Sender(cluster.dir, OTHERS) as others:
        for number in range(first, end):
            others.send(number, [10] * len(OTHERS))
    time.sleep(6 * GRACE_S)
    assert cluster.status()["rounds"]["final_below"] <= first


def test_a_binding_sender_that_crashed_carries_on_under_its_token(impatient: Cluster) -> None:
    crashed = run_python(impatient, """
sender = Sender(directory, sensors, binding=True, token=77)
for number in range(50):
    sender.send(number, [1, 2])
sender.send(50, [1, 2]).wait()
sender.send(51, [1, 2])
os.kill(os.getpid(), 9)""")
    assert crashed.returncode == -9, crashed.stderr
    expect_rounds_to_wait(impatient, 52, 60)
    with Sender(impatient.dir, OWN, binding=True, token=77, token_was_granted=True) as sender:
        assert sender.token == 77 and sender.first_open_round in (51, 52)
        receipts = [sender.send(number, [1, 2]) for number in range(40, 60)]
        assert set(sender.send(10**12, [1, 2]).verdicts.values()) == {Verdict.BEYOND_HORIZON}
    assert [receipt.verdicts for receipt in receipts] == [dict.fromkeys(OWN, "saved")] * 20
    assert final_totals(impatient, 60) == {number: (2, 3) if number < 52 else (6, 43) for number in range(60)}


def test_a_binding_sender_that_is_cut_off_for_several_graces_loses_nothing(clusters: Clusters) -> None:
    campus = small_campus()
    campus["segments"][0]["relays"] = ["f1"]
    cluster = clusters.up({**campus, "grace_s": GRACE_S, "outage_s": GRACE_S})
    with Sender(cluster.dir, OWN, binding=True) as sender:
        cluster.fault("kill", "f1")
        receipts = [sender.send(number, [1, 2]) for number in range(20)]
        expect_rounds_to_wait(cluster, 0, 20)
        cluster.fault("start", "f1")
    assert [receipt.unsaved for receipt in receipts] == [{}] * 20
    assert final_totals(cluster, 20) == dict.fromkeys(range(20), (6, 43))


def test_a_binding_sender_refuses_twins_and_hands_over_to_a_standby(cluster: Cluster) -> None:
    with ThreadPoolExecutor() as pool, Sender(cluster.dir, OWN, binding=True) as first:
        with pytest.raises(GroveError, match="bus1.*held.*binding"):
            Sender(cluster.dir, OWN)
        assert cluster.send([(0, OWN[0], 5)]) == {(0, OWN[0]): Verdict.HELD}
        with pytest.raises(Unavailable, match="bus1.*binding sender holds"):
            Sender(cluster.dir, SENSORS, binding=True, attach_timeout_s=3)
        Sender(cluster.dir, OTHERS).close(PATIENCE_S)  # That twin gave back the segments that it got.
        standing_by = pool.submit(Sender, cluster.dir, OWN, binding=True)
        assert first.send(3, [1, 2]).wait(PATIENCE_S).unsaved == {} and not standing_by.done()
    with standing_by.result() as standby:
        assert standby.first_open_round == 4
        assert standby.send(4, [3, 4]).wait(PATIENCE_S).unsaved == {}


def test_a_sender_that_runs_a_second_late_gets_back_in_after_it_has_lapsed(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "grace_s": 3, "round_ms": 100})
    with Sender(cluster.dir, OWN) as late, Sender(cluster.dir, OTHERS) as punctual:
        def tick() -> float:
            time.sleep(0.1)
            punctual.send_at(now_s := time.time(), [10] * len(OTHERS))
            return now_s

        silent_from = late.round_at()
        wait_until(lambda: tick() and cluster.status()["rounds"]["final_below"] > silent_from + 15, "a lapse")
        receipts = [late.send_at(tick() - 1, [1, 2]) for _ in range(50)]
    assert [receipt.unsaved for receipt in receipts[-20:]] == [{}] * 20
    saved = {receipt.round for receipt in receipts if not receipt.unsaved}
    rows = Reader.of(cluster.dir).results(Query(tags={"floor": "1"}))
    assert {row.round for row in rows if row.count} == saved


def test_a_forked_child_and_an_exit_without_close_do_no_harm(cluster: Cluster) -> None:
    done = run_python(cluster, """
import warnings
warnings.filterwarnings("ignore", ".*multi-threaded, use of fork")  # Python's own, from 3.12 on.
sender = Sender(directory, sensors)
if os.fork() == 0:
    try:
        sender.send(0, [5, 5])
    except GroveError as error:
        print(error)
    sys.exit()
os.wait()
print(sender.send(0, [1, 2]).wait().unsaved)
sender.send(1, [1, 2])""")
    assert (done.returncode, done.stdout, done.stderr) == (0, "make a new sender after a fork\n{}\n", "")


def test_a_wait_ends_at_a_signal_or_when_the_sender_is_abandoned(clusters: Clusters) -> None:
    cluster = clusters.up(None, "--replicas", 1)
    done = run_python(cluster, f"""
import signal, threading
signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job inherits it as ignored.
sender = Sender(directory, sensors)
os.kill({cluster.nodes()["collector-1"]["pid"]}, signal.SIGKILL)
sender.skip_to(10**6)
receipt = sender.send(10**6, [1, 2])
for end in (lambda: os.kill(os.getpid(), signal.SIGINT), sender.abandon):
    try:
        threading.Timer(0.2, end).start()
        receipt.wait()
    except (KeyboardInterrupt, GroveError) as error:
        print(repr(error))""")
    assert done.stdout == "KeyboardInterrupt()\nGroveError('the sender is closed')\n", done.stderr
