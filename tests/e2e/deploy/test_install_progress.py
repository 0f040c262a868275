"""`grove install --dir`, with a stand-in for ssh."""
import os
from pathlib import Path

import pytest

from clusters import Clusters
from harness import small_campus, with_addresses

# The first machine answers only once all the others have been installed, and the second is away.
SSH = """#!/bin/sh
while [ "$1" != -- ]; do shift; done
cd "$(dirname "$0")"
case $2 in
g00) timeout 20 sh -c 'until [ -e g19 ]; do sleep 0.1; done' && sleep 2 || exit 1;;
g01) [ -e back ] || { echo "No route to host"; exit 255; };;
esac
cat > "$2"; echo started
"""


def test_machines_that_are_slow_or_away_hold_up_no_other(clusters: Clusters, tmp_path: Path,
                                                         monkeypatch: pytest.MonkeyPatch) -> None:
    gateways = [{"name": f"g{index}", "host": f"g{index:02}", "segments": ["bus1"], "options": []}
                for index in range(20)]
    site = clusters.prepare({**with_addresses(small_campus(floors=1)), "gateways": gateways})
    site.run("init", site.campus_file)
    (tmp_path / "ssh").write_text(SSH)
    (tmp_path / "ssh").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    damaged = site.dir / "bundles/g02.bundle"
    whole = damaged.read_text()
    damaged.write_text(whole[:100])

    first = site.run("install", "--parallel", 4, check=False)
    assert first.returncode != 0 and "No route to host" in first.stdout
    assert "22 of 24 machines are installed, and 2 failed" in first.stderr
    assert "Run this again for g01, g02" in first.stderr

    (tmp_path / "back").touch()
    damaged.write_text(whole)
    assert sorted(site.run("install").stdout.splitlines()) == [
        "Every machine has its bundle.", "g01: started", "g02: started"]
