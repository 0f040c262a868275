"""A retirement ends the lease that the operator meant, and no other."""
import json
import signal
import threading
from contextlib import ExitStack, suppress
from functools import cache
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from api_calls import request
from clusters import Clusters
from gateway_harness import HTTP, Gateway, lines_from, now_ms, readable
from gateway_steps import apart, pair, serving
from harness import grove, wait_until
from site_steps import apply, campus_of, pause, put


@pytest.mark.parametrize("stands_by", [True, False], ids=["a standby", "a new gateway"])
def test_a_retirement_that_is_sent_again_spares_the_successor(cleanup: ExitStack, clusters: Clusters,
                                                              tmp_path: Path, stands_by: bool) -> None:
    site = clusters.up(apart(), "--replicas", 1)
    first, standby = pair(cleanup, site) if stands_by else (serving(Gateway(cleanup, site, *HTTP)), None)
    first.logged("with a second copy" if stands_by else "granted")
    first.crash()
    retirements: list[int] = []

    @cache
    def successor() -> Gateway:
        return standby or Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "twin", name="twin")

    class LosesOneAnswer(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            headers = {name: self.headers[name] for name in ("Authorization", "Content-Type")}
            answer = request(site.api_urls()[0] + self.path, headers, body)
            text = answer.read()
            if answer.status == 200 and "dry_run=true" not in self.path:
                retirements.append(json.loads(text)["retired"])
                if len(retirements) == 1:
                    serving(successor())
                    return
            self.send_response(answer.status)
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

    proxy = cleanup.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), LosesOneAnswer))
    threading.Thread(target=proxy.serve_forever).start()
    cleanup.callback(proxy.shutdown)
    said = grove("retire", "--segment", "bus1", "--force", "--url", f"http://127.0.0.1:{proxy.server_port}",
                 "--token-file", site.dir / "keys" / "api.token").stdout
    assert retirements[:2] == [0 if stands_by else 2] * 2
    assert ("Nothing is given up" in said, "gives up every reading" in said) == (stands_by, not stands_by)
    assert successor().write(*lines_from(now_ms(), 5)) == 204
    wait_until(lambda: readable(site) == 5, "the successor's readings")
    assert "retired" not in successor().log_file.read_text()


def test_a_retired_gateway_that_restarts_in_an_outage_takes_nothing(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(apart(), "--replicas", 1)
    first = serving(Gateway(cleanup, site, *HTTP))
    first.crash()
    site.run("retire", "--segment", "bus1", "--force")
    site.down()
    first.start()
    with suppress(AssertionError):
        wait_until(lambda: first.request("/ready")[0] == 200, "the gateway to serve", 5)
    assert first.write("f1-t.0 value=1") == 503


def test_a_gateway_that_has_just_come_back_is_not_retired(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(apart(), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP))
    gateway.crash()
    pause(5)
    gateway.start()
    serving(gateway)
    refusal = site.run("retire", "--segment", "bus1", check=False)
    assert refusal.returncode == 1 and "SIGUSR1" in refusal.stderr


def test_a_retirement_lets_the_copy_that_is_left_go_on(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x", "y"]}), "--replicas", 1)
    first, twin = pair(cleanup, site, segment="a")
    first.logged("with a second copy")
    assert site.status()["gateway_copies"]["one"]["count"] == 0
    site.fault("kill", "r-a")
    put(first, x=3)
    for gateway in first, twin:
        gateway.process.send_signal(signal.SIGSTOP)
    first.crash()
    twin.crash()
    site.fault("start", "r-a")
    twin.start()
    dry_run = "retire", "--segment", "a", "--dry-run"
    wait_until(lambda: "the copy that is left" in site.run(*dry_run).stdout, "a true forecast")
    assert "the copy that is left" in site.run("retire", "--segment", "a").stdout
    serving(twin)
    wait_until(lambda: readable(site) == 1, "the reading")
    assert "1 segment whose gateway has lost its second copy: a." in site.status()["problems"]
    first.start()
    wait_until(lambda: site.status()["gateway_copies"]["lost"]["count"] == 0, "a second copy")


def peak_megabytes(gateway: Gateway) -> int:
    status = Path(f"/proc/{gateway.process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) // 1024


def test_a_retired_gateway_does_not_unpack_its_spool_at_once(cleanup: ExitStack, clusters: Clusters) -> None:
    names = [f"s{index}" for index in range(2000)]
    site = clusters.up(campus_of({"a": names}, 25, group_by=[]), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--verdicts", "none", segment="a"))
    site.fault("kill", "r-a")
    row = "".join(f"{name} value=20 @\n" for name in names)
    start = now_ms()
    for block in range(0, 1500, 25):
        assert gateway.write(*(row.replace("@", str(start + 25 * (block + n))) for n in range(25))) == 204
    before = peak_megabytes(gateway)
    site.run("retire", "--segment", "a")
    site.fault("start", "r-a")
    kept = site.dir / "gateways" / "a" / "undelivered.csv"
    wait_until(lambda: kept.exists() and kept.read_bytes().count(b"\n") == 3_000_001, "all readings", 60)
    assert peak_megabytes(gateway) < before + 80


def test_a_retired_gateway_serves_again_though_a_segment_of_its_spool_is_gone(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="*")).fully_ready()
    gateway.process.send_signal(signal.SIGSTOP)
    site.run("retire", "--segment", "a", "--segment", "b", "--force")
    apply(site, campus_of({"a": ["x"]}))
    gateway.process.send_signal(signal.SIGCONT)
    put(gateway, x=3)
    wait_until(lambda: readable(site) == 1, "the reading")
