"""Looking at a replica's blocks, and doing to its disk what hardware does."""
import os
import subprocess
from pathlib import Path

from harness import Cluster, wait_until
from replica_checks import get


def block_files(data_dir: Path) -> list[Path]:
    """The finest level comes first."""
    return sorted(data_dir.glob("blocks/*.block"))


def flip_bit(file: Path) -> None:
    with file.open("r+b") as opened:
        middle = file.stat().st_size // 2
        os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, middle)[0] ^ 1]), middle)


def total_count(cluster: Cluster, replica: str) -> int:
    page = wait_until(lambda: get(cluster, replica, "/v1/results?window=all&group_by="), "an answer")
    return sum(row["count"] for row in page["results"])


class PowerSupply:
    """Notes what the processes that run under `prefix` have synced, so that it can take the rest away."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        folder.mkdir()
        library = folder / "note_syncs.so"
        subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", "-o", library,
                        Path(__file__).with_name("note_syncs.cc")], check=True)
        self.prefix = ["env", f"LD_PRELOAD={library}", f"SYNC_NOTES={folder}"]

    def fail(self, data_dir: Path, keeps_names: bool) -> None:
        """The process must have ended. A file system may or may not keep names that were not synced."""
        for folder in data_dir / "log", data_dir / "checkpoints", data_dir / "blocks":
            if not keeps_names:
                for file in list(folder.iterdir()):
                    file.unlink()
                for inode, name in map(str.split, self.note_on(folder).splitlines()):
                    os.link(self.folder / f"{inode}.file", folder / name)
            for file in folder.iterdir():
                os.truncate(file, min(file.stat().st_size, int(self.note_on(file) or 0)))

    def note_on(self, path: Path) -> str:
        note = self.folder / str(path.stat().st_ino)
        return note.read_text() if note.exists() else ""
