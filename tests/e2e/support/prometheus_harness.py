"""A real Prometheus on loopback."""
import json
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlencode

from api_calls import request
from gateway_harness import free_port, is_listening, spawn
from harness import Json, wait_until


class Prometheus:
    def __init__(self, cleanup: ExitStack, folder: Path, config: Json, *options: str) -> None:
        port = free_port()
        self.url = f"http://127.0.0.1:{port}"
        (folder / "prometheus.yml").write_text(json.dumps(config))
        spawn(cleanup, ["prometheus", f"--config.file={folder}/prometheus.yml",
                        f"--storage.tsdb.path={folder}/tsdb", f"--web.listen-address=127.0.0.1:{port}",
                        *options])
        wait_until(lambda: is_listening(port) and self._is_ready(), "Prometheus")

    def _is_ready(self) -> bool:
        with request(f"{self.url}/-/ready") as answer:
            return answer.status == 200

    def answer(self, query: str, **parameters: object) -> Json:
        """Over a range if there is a `step`."""
        path = "query_range" if "step" in parameters else "query"
        with request(f"{self.url}/api/v1/{path}?{urlencode({'query': query, **parameters})}") as answer:
            return json.load(answer)

    def ask(self, query: str, **parameters: object) -> list[Json]:
        answer = self.answer(query, **parameters)
        assert answer["status"] == "success" and "warnings" not in answer, f"{query}: {answer}"
        return list(answer["data"]["result"])

    def points(self, query: str, start: float, end: float, step: float) -> dict[float, float]:
        """Of the query's one series."""
        series, = self.ask(query, start=start, end=end, step=step)
        return {time: float(value) for time, value in series["values"]}
