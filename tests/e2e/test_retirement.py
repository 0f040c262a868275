"""A retirement ends the lease that the operator meant, and no other."""
import json
import threading
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from api_calls import request
from conftest import Clusters
from gateway_harness import HTTP, Gateway, lines_from, now_ms, readable
from harness import grove, wait_until
from site_steps import pause
from test_gateway_ownership import apart, pair, serving


def test_a_retirement_that_is_sent_again_spares_the_standby(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(apart(), "--replicas", 1)
    first, twin = pair(cleanup, site)
    first.crash()
    retirements: list[int] = []

    class LosesOneAnswer(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            headers = {name: self.headers[name] for name in ("Authorization", "Content-Type")}
            answer = request(site.api_urls()[0] + self.path, headers, body)
            text = answer.read()
            if answer.status == 200 and "dry_run=true" not in self.path:
                retirements.append(json.loads(text)["retired"])
                if len(retirements) == 1:
                    serving(twin)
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
    assert retirements[:2] == [2, 0]
    assert "left alone" in said
    assert twin.write(*lines_from(now_ms(), 5)) == 204
    wait_until(lambda: readable(site) == 5, "the standby's readings")
    assert "the lease was ended" not in twin.log_file.read_text()


def test_a_retired_gateway_that_restarts_in_an_outage_takes_nothing(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(apart(), "--replicas", 1)
    first, twin = pair(cleanup, site)
    first.crash()
    site.run("retire", "--segment", "bus1", "--force")
    serving(twin)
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
