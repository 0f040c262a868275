"""`grove gateway` between a real broker or HTTP client and a running cluster."""
import gzip
import json
import ssl
import subprocess
import time
from contextlib import ExitStack
from datetime import datetime, timezone
from pathlib import Path

from clusters import Clusters
from gateway_harness import (HTTP, QUICK, ROUND_MS, TOPIC, Broker, Gateway, counted, make_certificate, now_ms,
                             spawn)
from harness import GROVE, Cluster, small_campus, wait_until


def test_telegraf_requests_come_back_exact(cleanup: ExitStack, site: Cluster) -> None:
    gateway = Gateway(cleanup, site, *HTTP, *QUICK).ready()
    start_ms = now_ms() + 200
    assert gateway.request("/query?q=CREATE+DATABASE+%22telegraf%22", "")[0] == 200
    body = f"air,host=a\\ b,sensor=f1-t.0 value=21.25 {start_ms}000000\n"
    body += f"f1-t.1 temperature=20i {start_ms}000000\n"
    assert (
        gateway.request(
            "/api/v2/write?bucket=b&org=o",
            gzip.compress(body.encode()),
            {"Content-Encoding": "gzip", "Authorization": "Token unused"},
        )[0]
        == 204
    )
    assert gateway.request("/write?db=telegraf&precision=s", f"f1-t 0=0.01 {start_ms // 1000 + 2}")[0] == 204
    assert gateway.tally(3) == {"saved": 3}
    assert counted(site, gateway) == (3, 41.26)
    origin_us = site.status()["campus"]["origin_unix_us"]
    assert gateway.verdicts()[0]["round"] == (start_ms * 1000 - origin_us) // (ROUND_MS * 1000)


def test_a_retry_is_known_long_after_and_past_a_crash(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(small_campus(floors=1, sensors=500))
    gateway = Gateway(cleanup, site, *HTTP, "--verdicts", "none").ready()
    start_ms = now_ms() + 200

    def post(number: int, first_value: int = 20) -> int:
        return gateway.write(*(
            f"f1-t.{sensor} value={20 if sensor + row else first_value} "
            f"{start_ms + (number * 100 + row) * ROUND_MS}"
            for row in range(100) for sensor in range(500)
        ))

    assert [post(number) for number in range(6)] == [204] * 6
    assert (post(0), post(0, first_value=21)) == (204, 400)
    gateway.crash()
    gateway.start()
    assert (post(0), post(5), post(5, first_value=21)) == (204, 204, 400)


def test_every_mqtt_payload_form(cleanup: ExitStack, site: Cluster, broker: Broker, tmp_path: Path) -> None:
    aliases = tmp_path / "aliases.csv"
    aliases.write_bytes(b"\xef\xbb\xbfName;Sensor\r\n0x17;f1-t.1\r\n")
    broker.publish(TOPIC, 99, options=["--retain"])
    with (tmp_path / "heard").open("w") as heard:
        listener = spawn(
            cleanup, ["mosquitto_sub", "-h", "127.0.0.1", "-p", broker.port, "-t", "verdicts", "-C", 5], heard
        )
    gateway = Gateway(
        cleanup,
        site,
        "--mqtt",
        broker.url,
        *QUICK,
        "--aliases",
        aliases,
        "--topic",
        "grove/bus1/#",
        "--topic",
        "zigbee/+/state",
        "--verdict-topic",
        "verdicts",
    ).ready()
    broker.publish(TOPIC, 1.5)
    broker.publish("zigbee/0x17/state", '{"temperature": 2}')
    later_ms = now_ms() + 500
    text = datetime.fromtimestamp(later_ms / 1000 + 0.2, timezone.utc).isoformat()
    broker.publish(
        TOPIC,
        f"4 {later_ms}",
        json.dumps({"value": "8", "ts": later_ms / 1000 + 0.1}),
        json.dumps({"value": 16, "timestamp": text}),
    )
    assert gateway.tally(5) == {"saved": 5}
    assert counted(site, gateway) == (5, 31.5)
    assert listener.wait(30) == 0
    assert (tmp_path / "heard").read_text() == gateway.verdict_file.read_text()


def test_bad_sensors_are_refused_by_reason_and_spoil_nothing(
    cleanup: ExitStack, site: Cluster, broker: Broker
) -> None:
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, *HTTP, *QUICK).ready()
    past_ms = now_ms()
    wait_until(
        lambda: site.status()["rounds"]["final_below"] * ROUND_MS * 1000
        > past_ms * 1000 - site.status()["campus"]["origin_unix_us"] + 100_000,
        "a final round",
    )
    at_ms = now_ms() + 1000
    bad = {
        "out_of_range": ("-3276.8", at_ms),
        "not_a_number": ("NaN", at_ms),
        "error_code": ("85", at_ms),
        "beyond_horizon": ("20", at_ms + 86_400_000),
        "late": ("20", past_ms),
        "duplicate": ("7", at_ms),
    }
    status, answer = gateway.request(
        "/write?precision=ms",
        "\n".join(
            [
                f"f1-t.0 value=20 {at_ms}",
                "nonsense",
                "cpu idle=99",
                *(f"f1-t.0 value={value} {when}" for value, when in bad.values()),
                f"f1-t.1 value=22 {at_ms + 1000}",
            ]
        ),
    )
    assert status == 400 and "partial write: line 2" in answer
    broker.publish(TOPIC, *(f"{value} {when}" for value, when in bad.values()), '{"value":')
    broker.publish("grove/bus1/nobody", 1)

    expected = {"saved": 2, **{f"refused:{reason}": 2 for reason in [*bad, "malformed", "unknown_sensor"]}}
    assert gateway.tally(18) == expected
    for verdict, count in expected.items():
        assert gateway.metric(f'verdicts_total.*"{verdict}"') == count
    assert counted(site, gateway) == (2, 42)


def test_tls_with_a_password_and_a_token(cleanup: ExitStack, site: Cluster, tmp_path: Path) -> None:
    certificate, key = make_certificate(tmp_path)
    secret = "a secret of some length"
    secret_file = tmp_path / "secret"
    secret_file.write_text(secret + "\r\n")
    subprocess.run(["mosquitto_passwd", "-b", "-c", tmp_path / "users", "grove", secret], check=True)
    broker = Broker(
        cleanup, tmp_path, f"certfile {certificate}\nkeyfile {key}\npassword_file {tmp_path}/users"
    )
    login = ("--mqtt", f"mqtts://127.0.0.1:{broker.port}", "--mqtt-user", "grove")

    for wrong, cause in [
        (("--mqtt-ca", certificate), "Not authorized"),
        (("--mqtt-password-file", secret_file), "TLS"),
    ]:
        refused = Gateway(cleanup, site, *login, *wrong)
        refused.logged(f"no connection.*{cause}")
        refused.crash()

    gateway = Gateway(
        cleanup,
        site,
        *login,
        "--mqtt-ca",
        certificate,
        "--mqtt-password-file",
        secret_file,
        *HTTP,
        *QUICK,
        "--token-file",
        secret_file,
        "--certificate",
        certificate,
        "--key",
        key,
    ).ready()
    gateway.tls = ssl.create_default_context(cafile=certificate)
    broker.publish(TOPIC, 1, options=["--cafile", certificate, "-u", "grove", "-P", secret])
    assert gateway.write("f1-t.1 value=9") == 401
    assert gateway.request("/api/v2/write", "f1-t.1 value=2", {"Authorization": f"Token {secret}"})[0] == 204
    assert gateway.tally(2) == {"saved": 2}
    assert counted(site, gateway) == (2, 3)


def test_wrong_requests_and_settings_are_named(cleanup: ExitStack, site: Cluster) -> None:
    gateway = Gateway(cleanup, site, *HTTP).ready()
    zipped = {"Content-Encoding": "gzip"}
    assert gateway.request("/write", gzip.compress(b" " * (17 << 20)), zipped)[0] == 413
    assert gateway.request("/write", "f1-t.0 value=1", zipped)[0] == 400
    assert gateway.request("/write", gzip.compress(b"f1-t.0 value=12.5\n" * 3)[:-12], zipped)[0] == 400
    assert gateway.request("/write?precision=days", "f1-t.0 value=1")[0] == 400
    assert gateway.request("/write", "f1-t.0 value=1", {"Origin": "http://localhost:1"})[0] == 403
    assert gateway.metric("spooled_readings") == 0
    gateway.crash()

    for options, cause in [
        (("bus9", *HTTP), "no segment 'bus9'"),
        (("bus1",), "needs an input"),
        (("bus1", "--influx", "0.0.0.0:0"), "token"),
        (("bus1", *HTTP, "--sensors", "x*"), "no sensor"),
    ]:
        done = site.run("gateway", *options, check=False, timeout_s=30)
        assert done.returncode == 1 and cause in done.stderr


def test_telegraf_flushes_beside_a_prompt_source_need_no_option(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up({**small_campus(floors=2), "round_ms": 1}, "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP).ready()
    spawn(cleanup, [GROVE, "load", "--dir", site.dir, "--share", 1, 2, "--quiet"])
    start_ms = now_ms()
    time.sleep(11)
    assert gateway.write(*(f"f1-t.0 value=1 {start_ms + 400 * step}" for step in range(10))) == 204
    assert gateway.tally(10) == {"saved": 10}


def test_an_idle_gateway_sleeps(cleanup: ExitStack, site: Cluster, broker: Broker) -> None:
    def cpu_ticks() -> int:
        return sum(map(int, Path(f"/proc/{gateway.process.pid}/stat").read_text().split()[13:15]))

    gateway = Gateway(cleanup, site, "--mqtt", broker.url, *HTTP, *QUICK).ready()
    before = cpu_ticks()
    time.sleep(2)
    assert cpu_ticks() - before < 20
