#!/usr/bin/python3
"""Makes the sample of a floor that changed hands under earlier releases. Never change a sample:

    tenant_sample.py GROVE_OF_0_8_0 GROVE_OF_0_9_0 tests/e2e/samples/tenants.tar.xz

Each tenant has one round. `0.8.0` has the first two, and `converted` is the same after 0.9.0 has converted
it and added the third. `0.9.0` has all three, and was never converted. `restored` is that after a restore.
"""
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from tenant_rooms import rooms

TENANTS = "first", "second", "third"


def go_on(grove: str, folder: Path, rounds: range, kept: Path, restores: bool = False) -> None:
    def run(*arguments: object, text: str = "") -> None:
        command = [grove, *map(str, arguments), "--dir", str(folder / "run")]
        subprocess.run(command, input=text, text=True, check=True)

    def write_campus(number: int) -> Path:
        (folder / "campus.json").write_text(json.dumps(rooms(["floor"], a=TENANTS[number])))
        return folder / "campus.json"

    folder.mkdir(exist_ok=True)
    run("up", write_campus(max(0, rounds.start - 1)), "--replicas", 1)
    try:
        for number in rounds:
            if number > 0:
                run("apply", write_campus(number))
            run("send", "-", text=f"round,sensor,value\n{number},a,{10 ** number}\n")
        if restores:
            run("backup", folder / "backup")
            run("down")
            run("restore", folder / "backup")
            run("up", folder / "campus.json", "--replicas", 1)
            run("token", "add", "third", "--tag", "tenant=third")
    finally:
        run("down")
    shutil.copytree(folder / "run/data/collector-1", kept / "replica", ignore=shutil.ignore_patterns("clock"))
    shutil.copy(folder / "run/campus.numbered", kept)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        go_on(sys.argv[1], scratch / "old", range(2), scratch / "sample/0.8.0")
        go_on(sys.argv[2], scratch / "old", range(2, 3), scratch / "sample/converted")
        go_on(sys.argv[2], scratch / "new", range(3), scratch / "sample/0.9.0")
        go_on(sys.argv[2], scratch / "restored", range(3), scratch / "sample/restored", restores=True)
        shutil.make_archive(sys.argv[3].removesuffix(".tar.xz"), "xztar", scratch / "sample")
