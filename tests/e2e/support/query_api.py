"""Requests to Prometheus's query API, on Grove or on Prometheus."""
import json
from typing import Mapping, Optional
from urllib.parse import urlencode

from api_calls import request
from harness import Json, wait_until


def call(url: str, path: str, parameters: Mapping[str, object] = {}, token: Optional[str] = None,
         by_post: bool = True) -> tuple[int, Json]:
    form = urlencode(parameters, doseq=True)
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    with request(f"{url}/api/v1/{path}" + ("" if by_post else f"?{form}"), headers,
                 form.encode() if by_post else None) as answer:
        return answer.status, json.load(answer)


def settled_call(url: str, path: str, parameters: Mapping[str, object] = {}, token: Optional[str] = None,
                 by_post: bool = True) -> tuple[int, Json]:
    """It asks again while the replica has no leader, as may happen on a busy machine."""
    def probe() -> Optional[tuple[int, Json]]:
        status, answer = call(url, path, parameters, token, by_post)
        return None if status == 503 else (status, answer)
    status, answer = wait_until(probe, f"an answer to {path}", 120)
    return status, answer


def data(url: str, path: str, parameters: Mapping[str, object] = {}, token: Optional[str] = None,
         by_post: bool = True) -> Json:
    status, answer = settled_call(url, path, parameters, token, by_post)
    assert status == 200 and answer["status"] == "success", (parameters, answer)
    return answer["data"]


def values(url: str, query: str, time: float, label: str = "",
           token: Optional[str] = None) -> dict[str, float]:
    """Of an instant query, by one label."""
    result = data(url, "query", {"query": query, "time": time}, token)["result"]
    by_label = {series["metric"].get(label, ""): float(series["value"][1]) for series in result}
    assert len(by_label) == len(result), result
    return by_label
