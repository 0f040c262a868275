"""Tenants' tokens, and what they read."""
from typing import Optional

from api_calls import request
from harness import Cluster, Json, small_campus
from site_steps import campus_of


def tenants(*names: str) -> Json:
    campus: Json = {**small_campus(floors=len(names)), "origin": "2016-01-01T00:00:00Z", "round_ms": 1000}
    for segment, name in zip(campus["segments"], names):
        segment["tags"]["tenant"] = name
    return campus


def add_token(cluster: Cluster, name: str = "acme") -> str:
    return cluster.run("token", "add", name, "--tag", f"tenant={name}").stdout.split()[-1]


def ask(url: str, token: str, body: Optional[bytes] = None) -> tuple[int, str]:
    with request(url, {"Authorization": f"Bearer {token}"}, body) as answer:
        return answer.status, answer.headers.get("Grove-Hint", "") + answer.read().decode()


def rented_to(tenant: str) -> Json:
    campus = campus_of({"s": ["room"]}, 1000, group_by=["tenant"])
    campus["segments"][0]["tags"] = {"tenant": tenant}
    return campus
