"""Open faults in the leeway that `grove send` gives to history."""
import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from harness import wait_until
from running_command import Running
from test_mqtt_sessions import values
from test_remote_read import ORIGIN
from test_send_again import by_minutes


@pytest.mark.xfail(reason="a run records its leeway ahead, and only its end takes that back", strict=False)
def test_an_interrupted_send_binds_no_unsent_time(cleanup: ExitStack, clusters: Clusters) -> None:
    site = by_minutes(clusters)
    sender = Running(cleanup, site, "send", "-", "--leeway", 0)
    sender.write("time,a", *(f"{ORIGIN + 60 * minute + 58},1" for minute in range(60)))
    wait_until(lambda: sender.verdicts() == ["saved"] * 60, "the first hour", 20)
    sender.process.send_signal(signal.SIGINT)
    sender.process.wait(15)
    rows = [f"{ORIGIN + 60 * minute - minute % 2},{minute}\n" for minute in range(62, 82)]
    site.run("send", "-", "--leeway", 5, stdin="time,a\n" + "".join(rows), check=False)
    assert values(site, "a")[60:] == list(range(62, 82))


@pytest.mark.xfail(reason="past leeways are kept only in the sender's directory", strict=False)
def test_a_growing_export_counts_once_from_another_directory(clusters: Clusters, tmp_path: Path) -> None:
    site, export = by_minutes(clusters), tmp_path / "export.csv"
    rows = [f"{ORIGIN + 60 * minute - max(1, 8 - minute // 2)},{minute}\n" for minute in range(1, 31)]
    for length in 10, 30:
        export.write_text("time,a\n" + "".join(rows[:length]))
        site.run("send", export, check=False)
        shutil.rmtree(site.dir / "senders")  # Another directory lacks these records.
    assert values(site, "a") == list(range(1, 31))
