"""Steps that many tests of faults share."""
import json
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from gateway_harness import ROUND_MS, Gateway, final_below, now_ms, round_at
from harness import Cluster, Json, wait_until

WIDER: Json = {"max": 200}
LAST_PUT_MS: dict[tuple[Path, str], int] = {}  # By deployment and sensor.


def campus_of(segments: dict[str, list[str]], round_ms: int = 100, metric: "Json | None" = None,
              **fields: object) -> Json:
    """Each segment has its own relay r-NAME, and each sensor the tag `id`."""
    return {"round_ms": round_ms, "collector": "collector", "group_by": ["id"],
            "metrics": [{"name": "t", "unit": "degC", "min": 0, "max": 100, "resolution": 0.01,
                         **(metric or {})}],
            "relays": [f"r-{name}" for name in segments],
            "links": [{"a": f"r-{name}", "b": "collector", "mbps": 100} for name in segments],
            "segments": [{"name": name, "relays": [f"r-{name}"], "mbps": 100,
                          "sensors": [{"name": one, "metric": "t", "tags": {"id": one}} for one in sensors]}
                         for name, sensors in segments.items()], **fields}


def apply(site: Cluster, campus: Json, *options: str) -> None:
    site.campus_file.write_text(json.dumps(campus))
    site.run("apply", site.campus_file, *options)


def await_unheard(site: Cluster) -> None:
    wait_until(lambda: "--unheard" in site.run("status", check=False).stdout, "the status to ask")


def retire_unheard(site: Cluster) -> None:
    """The last step of a restore that found no log to read, if the status asks for it."""
    if "--unheard" in site.run("status", check=False).stdout:
        site.run("retire", "--unheard")


def open_gate(site: Cluster) -> None:
    """For a restore that found no log to read. The status asks once the backup's gateways have reported."""
    await_unheard(site)
    site.run("retire", "--unheard")


def present(site: Cluster) -> int:
    return round_at(site, now_ms())


def await_round(site: Cluster, later: int) -> int:
    """Lets this many rounds pass by the clock, and returns the present one."""
    end = present(site) + later
    wait_until(lambda: present(site) >= end, f"round {end}")
    return end


def final_rows(site: Cluster, first: int, end: int, *options: object) -> list[Json]:
    """Those with a reading."""
    wait_until(lambda: final_below(site) >= end, f"round {end} to be final")
    return [row for row in site.results("--from", first, "--to", end, *options) if row["count"]]


def put(gateway: Gateway, **values: float) -> None:
    unix_ms, is_retry = now_ms(), False
    places = [(gateway.cluster.dir, sensor) for sensor in values]

    def may_share_a_round() -> bool:
        last_ms = max(LAST_PUT_MS.get(place, 0) for place in places)
        return last_ms > 0 and unix_ms - last_ms < gateway.cluster.campus().get("round_ms", ROUND_MS)

    def is_taken() -> bool:
        nonlocal unix_ms, is_retry
        lines = "\n".join(f"{sensor} value={value} {unix_ms}" for sensor, value in values.items())
        status, answer = gateway.request("/write?precision=ms", lines)
        # A new lease may start just after the clock, and a quick test is still in its last write's round.
        is_too_soon = "its own round is closed" in answer or (
            "duplicate" in answer and not is_retry and may_share_a_round())
        unix_ms, is_retry = (now_ms(), False) if is_too_soon else (unix_ms, True)
        return status == 204

    wait_until(is_taken, "the gateway to take a write")
    LAST_PUT_MS.update(dict.fromkeys(places, unix_ms))


def end(gateway: Gateway) -> None:
    gateway.process.terminate()
    try:
        gateway.process.wait(30)
    except subprocess.TimeoutExpired:
        gateway.crash()


def saved_count(gateway: Gateway) -> int:
    return sum(line["verdict"] == "saved" for line in gateway.verdicts())


def pause(seconds: float) -> None:
    """For time that has to pass, as in an outage."""
    time.sleep(seconds)


def inject(cleanup: ExitStack, pid: int, path: Path, calls: str, effect: str) -> Path:
    """Has the kernel fail some of a process's calls on one path. Returns the file that lists them."""
    trace = path.parent.parent / f"trace-{time.monotonic_ns()}"
    tamper(cleanup, pid, calls, effect, "-P", str(path), "-o", str(trace))
    return trace


def tamper(cleanup: ExitStack, pid: int, calls: str, effect: str, *options: str) -> None:
    tracer = subprocess.Popen(["strace", "-f", "-p", str(pid), "-e", f"trace={calls}", "-e",
                               f"inject={calls}:{effect}", *options], stderr=subprocess.PIPE, text=True)
    cleanup.callback(tracer.wait)
    cleanup.callback(tracer.kill)
    assert tracer.stderr and "attached" in tracer.stderr.readline()
