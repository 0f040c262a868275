"""Faults after which a host must still start."""
import random
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import wait_until
from site_steps import campus_of, end, inject, put


def test_a_crash_at_a_change_of_journal(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    site, spool = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1), tmp_path / "spool"
    gateway = Gateway(cleanup, site, *HTTP, "--spool", spool, segment="s").ready()
    put(gateway, x=1)
    end(gateway)
    (spool / "former-journal").mkdir()
    (spool / "former-journal/earlier").touch()
    site.run("retire", "--segment", "s")
    site.fault("kill", "collector-1")
    gateway.start()
    gateway.url()
    inject(cleanup, gateway.process.pid, spool, "fsync,fdatasync", "delay_enter=1000000")
    site.fault("start", "collector-1")
    wait_until(lambda: not (spool / "journal").exists(), "the copy to be put aside")
    gateway.crash()
    gateway.start()
    put(gateway.ready(), x=2)
    assert (spool / "former-journal/earlier").exists()


def test_a_damaged_standby_on_a_full_disk(clusters: Clusters, cleanup: ExitStack, tmp_path: Path) -> None:
    disk = tmp_path / "disk"
    disk.mkdir()
    campus = campus_of({"s": ["x"]}, 10, {"max": 2**52, "resolution": 1})
    campus["segments"][0]["sensors"].append({"name": "n", "count": 1000, "metric": "t", "tags": {"id": "n"}})
    site = clusters.up(campus, "--replicas", 1)
    first = Gateway(cleanup, site, *HTTP, "--verdicts", "none", segment="s").ready()
    second = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "spool", segment="s", name="second")
    second.logged("as the second copy")
    records, unix_ms = min(tmp_path.glob("spool/journal/*.records")), now_ms()
    while records.stat().st_size < 2 << 20:
        unix_ms += 10
        assert first.write(*(f"n.{n} value={random.getrandbits(52)} {unix_ms}" for n in range(1000))) == 204
    second.crash()
    with records.open("r+b") as file:
        file.seek(100_000)
        file.write(b"damage")
    fill = (f"mount -t tmpfs -o size=48m none {disk} && cp -a {tmp_path}/spool {disk} && "
            f"fallocate -l $(($(df -B1 --output=avail {disk} | tail -1) - 500000)) {disk}/filler && "
            'exec "$@"')
    second = Gateway(cleanup, site, *HTTP, "--spool", disk / "spool", "--moved-spool", segment="s",
                     name="second", prefix=("unshare", "--mount", "sh", "-c", fill, "sh"))
    second.logged("is damaged")
    first.logged(r"(?s)with a second copy.*\] serving\n")
    Path(f"/proc/{second.process.pid}/root{disk}/filler").unlink()
    second.logged("as the second copy")
