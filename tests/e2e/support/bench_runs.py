"""Runs of `grove bench`."""
import json
from pathlib import Path

import pytest

from harness import Json, grove


@pytest.fixture
def scratch(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Where `grove bench` keeps its cluster."""
    folder = tmp_path / "scratch"
    folder.mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    return folder


def bench(campus: Path, *options: object, seconds: float = 2) -> Json:
    done = grove("bench", campus, "--warm-up", 1, "--seconds", seconds, "--json", *options, check=False,
                 timeout_s=300)
    assert done.returncode == 0, done.stdout + done.stderr
    figures = json.loads(done.stdout.splitlines()[-1])
    assert figures["wrong"] == 0 and figures["passes_over_results"] == 4
    return figures
