"""A command that runs beside a test, such as `grove send -` or `grove results --follow`."""
import json
import subprocess
from contextlib import ExitStack
from pathlib import Path
from tempfile import mkdtemp

from harness import GROVE, Cluster, Json


class Running:
    def __init__(self, cleanup: ExitStack, site: Cluster, *arguments: object) -> None:
        self.folder = Path(mkdtemp(dir=site.dir.parent))
        with (self.folder / "out").open("w") as out, (self.folder / "errors").open("w") as errors:
            self.process = cleanup.enter_context(subprocess.Popen(
                [*site.prefix, GROVE, *map(str, arguments), "--dir", site.dir], stdin=subprocess.PIPE,
                stdout=out, stderr=errors, bufsize=0))
        cleanup.callback(self.process.kill)

    def write(self, *lines: str) -> None:
        assert self.process.stdin
        self.process.stdin.write("".join(f"{line}\n" for line in lines).encode())

    def finish(self) -> None:
        self.process.communicate(timeout=30)

    def lines(self) -> list[str]:
        return (self.folder / "out").read_text().split("\n")[:-1]

    def rows(self) -> list[Json]:
        return [json.loads(line) for line in self.lines()]

    def verdicts(self) -> list[str]:
        return [line.split(",")[2] for line in self.lines()[1:]]

    def errors(self) -> str:
        return (self.folder / "errors").read_text()

    def has_ended(self) -> bool:
        return self.process.poll() is not None


def open_stream(cleanup: ExitStack, site: Cluster) -> Running:
    sender = Running(cleanup, site, "send", "-")
    sender.write("round,sensor,value")
    return sender


def follow(cleanup: ExitStack, site: Cluster, *options: object) -> Running:
    return Running(cleanup, site, "results", "--follow", "--format", "jsonl", *options)
