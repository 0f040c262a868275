"""The HTTP API and `grove results --follow`, as their users see them."""
import json
import subprocess
import threading
import urllib.error
import urllib.request
from contextlib import contextmanager
from http.client import HTTPResponse
from typing import Iterator, Optional

from harness import GROVE, Cluster, Json

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def request(url: str, headers: Optional[dict[str, str]] = None, body: Optional[bytes] = None) -> HTTPResponse:
    """The answer, whatever its status."""
    answer: HTTPResponse
    try:
        answer = DIRECT.open(urllib.request.Request(url, body, headers or {}), timeout=30)
    except urllib.error.HTTPError as error:
        answer = error  # type: ignore[assignment]
    return answer


def get_text(url: str) -> str:
    with request(url) as answer:
        text = answer.read().decode()
        assert answer.status == 200, text
        return text


def get_json(url: str) -> Json:
    return json.loads(get_text(url))


def events(answer: HTTPResponse) -> Iterator[dict[str, str]]:
    """The fields of each server-sent event that has one line of data."""
    fields: dict[str, str] = {}
    for line in answer:
        if line == b"\n":
            yield fields
            fields = {}
        else:
            name, _, value = line.decode().rstrip("\n").partition(": ")
            fields[name] = value


@contextmanager
def following(cluster: Cluster, *options: str) -> Iterator[list[Json]]:
    """A list that grows with the rows of `grove results --follow`."""
    command = [str(GROVE), "results", "--dir", str(cluster.dir), "--format", "jsonl", "--follow", *options]
    rows: list[Json] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        def collect() -> None:
            for line in process.stdout or []:
                rows.append(json.loads(line))
        reader = threading.Thread(target=collect)
        reader.start()
        try:
            yield rows
            assert process.poll() is None, "grove results --follow has ended"
        finally:
            process.terminate()
            reader.join()
