"""scripts/demo, as on a one-core machine."""
import os
import signal
import subprocess
from pathlib import Path

from harness import ROOT, Cluster, is_running


def test_the_demo_shows_results_and_ctrl_c_leaves_nothing(tmp_path: Path) -> None:
    settings = {**os.environ, "TMPDIR": str(tmp_path), "GROVE_JOBS": "1"}
    with subprocess.Popen([ROOT / "scripts/demo", "60"], env=settings, stdout=subprocess.PIPE, text=True,
                          start_new_session=True) as demo:
        assert demo.stdout
        shown = ""
        for line in demo.stdout:
            shown += line
            if " final " in line:
                break
        assert "the campus is smaller" in shown and "Page: http://" in shown and "variance" in shown
        work = next(tmp_path.iterdir())
        nodes = Cluster(work / "run", work / "campus.json").nodes().values()
        os.killpg(demo.pid, signal.SIGINT)
        assert "has stopped" in demo.communicate(timeout=30)[0]
    assert demo.returncode == 0
    assert not any(is_running(node["pid"]) for node in nodes)
    assert list(tmp_path.iterdir()) == []
