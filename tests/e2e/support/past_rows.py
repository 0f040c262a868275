"""Rows of rounds that have passed."""
from gateway_harness import now_ms
from harness import Cluster, Json
from payload_harness import Site
from site_steps import await_round, final_rows


def past_row(site: Cluster, sensor: str, value: int) -> str:
    """A file whose one row is dated after all that came before, and before all that follows."""
    await_round(site, 2)
    text = f"time,sensor,value\n{now_ms() // 1000},{sensor},{value}\n"
    await_round(site, 3)
    return text


def rows_of(site: Cluster, number: int) -> dict[str, Json]:
    return {row["group"]["id"]: row for row in site.results("--from", number, "--to", number + 1)}


def last_final_round(site: Site, sensor: str, end_round: int) -> int:
    rows = final_rows(site.cluster, 0, end_round, "--tag", f"sensor={sensor}")
    return max(int(row["round"]) for row in rows)
