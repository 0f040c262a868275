"""Rooms that pass from one tenant to another."""
import json
from typing import Optional

from api_calls import request
from harness import Cluster, Json
from site_steps import campus_of


def rooms(group_by: list[str], metric: Optional[Json] = None, **tenants: str) -> Json:
    """The first letter of a room names its floor. The first room has its tenant from the segment."""
    campus = campus_of({"s": list(tenants)}, 3_600_000, metric, group_by=group_by,
                       origin="2024-01-01T00:00:00Z")
    campus["segments"][0]["tags"] = {"building": "b1"}
    for sensor in campus["segments"][0]["sensors"]:
        sensor["tags"] = {"floor": sensor["name"][0], "tenant": tenants[sensor["name"]]}
    campus["segments"][0]["tags"]["tenant"] = campus["segments"][0]["sensors"][0]["tags"].pop("tenant")
    return campus


def bearer(site: Cluster, tenant: str, *options: str) -> dict[str, str]:
    added = site.run("token", "add", tenant, "--tag", f"tenant={tenant}", *options)
    return {"Authorization": f"Bearer {added.stdout.split()[-1]}"}


def ask(site: Cluster, path: str, token: Optional[dict[str, str]] = None) -> Json:
    with request(f"{site.api_urls()[0]}/v1/{path}", token or {}) as answer:
        found: Json = json.load(answer)
    return found


def totals(site: Cluster, token: Optional[dict[str, str]], query: str = "") -> list[tuple[int, int, float]]:
    rows = ask(site, f"results?group_by=&{query}", token)["results"]
    return [(row["count"], row["expected"], float(row["sum"])) for row in rows]
