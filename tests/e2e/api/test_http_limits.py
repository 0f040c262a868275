"""The HTTP server's bounds, on running programs. scripts/sanitize also runs these under ThreadSanitizer."""
import gzip
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

from api_calls import get_json, get_text, request
from clusters import Clusters
from gateway_harness import HTTP, Gateway, lines_from, now_ms
from harness import Cluster, wait_until
from tenant_rooms import bearer, rooms


def connect(url: str) -> socket.socket:
    return socket.create_connection((urlsplit(url).hostname, urlsplit(url).port or 80), timeout=30)


def status_of(url: str, sent: bytes) -> int:
    with connect(url) as connection:
        connection.sendall(sent)
        connection.shutdown(socket.SHUT_WR)
        return int(connection.makefile("rb").readline().split()[1])


def peak_megabytes(pid: int) -> float:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1000


def count_and_sum(site: Cluster) -> tuple[int, float]:
    rows = site.results()
    return sum(row["count"] for row in rows), sum(float(row["sum"]) for row in rows)


def test_large_heads_and_inflated_bodies_are_refused(site: Cluster) -> None:
    url = site.api_urls()[0]
    pid = site.nodes()[site.leader()]["pid"]
    before = peak_megabytes(pid)
    assert status_of(url, b"GET /v1/status HTTP/1.1\r\n" + (b"X: " + b"x" * 4000 + b"\r\n") * 12_000) == 431
    assert peak_megabytes(pid) - before < 24

    bomb = gzip.compress(b" " * (128 << 20), compresslevel=1)
    headers = {"Content-Encoding": "gzip"}
    assert request(f"{url}/v1/retire", headers, bomb).status == 401
    headers["Authorization"] = f"Bearer {site.api_token()}"
    assert request(f"{url}/v1/retire", headers, bomb).status == 413


def test_a_cut_chunked_body_saves_nothing(cleanup: ExitStack, site: Cluster) -> None:
    gateway = Gateway(cleanup, site, *HTTP).ready()
    head = b"POST /write HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
    cut = head + b"e\r\nf1-t.0 value=2\r\n"
    assert status_of(gateway.url(), cut) == 400
    assert status_of(gateway.url(), cut + b"3\r\n1.5\r\n0\r\n\r\n") == 204
    assert gateway.tally(1) == {"saved": 1}
    assert count_and_sum(site) == (1, 21.5)


def test_many_senders_at_once_count_once_each(cleanup: ExitStack, site: Cluster) -> None:
    gateway = Gateway(cleanup, site, *HTTP).ready()
    start = now_ms() + 100
    lines = lines_from(start, 40) + lines_from(start, 40, "f1-t.1")
    with ThreadPoolExecutor(16) as senders:
        assert set(senders.map(gateway.write, lines)) == {204}
    assert gateway.tally(80) == {"saved": 80}
    assert count_and_sum(site) == (80, 80)


def test_a_tenant_leaves_streams_to_the_others(cleanup: ExitStack, clusters: Clusters) -> None:
    def opens(token: dict[str, str]) -> bool:
        return bool(cleanup.enter_context(request(f"{site.api_urls()[0]}/v1/events", token)).status == 200)

    campus = rooms(["id"], **{f"a{number}": "acme" for number in range(300)},
                   **{f"b{number}": "beta" for number in range(300)})
    for sensor in campus["segments"][0]["sensors"]:
        sensor["tags"]["id"] = sensor["name"]
    site = clusters.up(campus, "--replicas", 1)
    acme, beta = bearer(site, "acme"), bearer(site, "beta")
    assert sum(opens(acme) for _ in range(32)) == 16
    assert opens(beta) and opens({})


def test_readers_that_hang_up_leave_the_api_serving(cluster: Cluster) -> None:
    cluster.send_and_check(range(2000))
    url = cluster.api_urls()[int(cluster.leader()[-1]) - 1]
    with ThreadPoolExecutor(1) as sender:
        sending = sender.submit(cluster.send_and_check, range(2000, 4000))
        for target in ["/v1/results?limit=100000", "/v1/results?window=1s", "/v1/events", "/v1/sums"]:
            with ExitStack() as readers:
                for _ in range(64):
                    reader = readers.enter_context(connect(url))
                    reader.sendall(f"GET {target} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
                assert "grove_serving" in get_text(f"{url}/metrics")
            assert get_json(f"{url}/v1/status")["rounds"]["final_below"] >= 2000
        sending.result()
    wait_until(lambda: request(f"{url}/v1/events").status == 200, "the streams to be free again")
