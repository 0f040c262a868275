"""An edit keeps a segment through which a gateway has yet to deliver."""
import json
from contextlib import ExitStack, suppress
from pathlib import Path

from api_calls import DIRECT
from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from gateway_steps import serving
from harness import wait_until
from mqtt_steps import values
from site_steps import campus_of, inject, pause, put


def test_a_segment_whose_offer_has_undelivered_readings_is_not_removed(cleanup: ExitStack, clusters: Clusters,
                                                                       tmp_path: Path) -> None:
    def has_adopted() -> bool:
        """Until then, a reading from before the first round is not called late."""
        with suppress(OSError):
            DIRECT.open(f"{gateway.url()}/write?precision=ms", b"x value=1 %d" % before_ms, timeout=0.1)
        return any(line["verdict"] == "refused:late" for line in gateway.verdicts())

    before_ms = now_ms() - 100_000
    campus = campus_of({"s1": ["other"], "s2": ["x"]})
    site = clusters.up(campus, "--replicas", 1)
    with ExitStack() as slow_disk:
        with ExitStack() as frozen:
            site.fault("pause", "r-s2")
            frozen.callback(site.fault, "resume", "r-s2")
            gateway = serving(Gateway(cleanup, site, *HTTP, "--verdicts", "all",
                                      "--spool", tmp_path / "spool", segment="s*"))
            pause(2)
            records = max(tmp_path.glob("spool/journal/*.records"))
            inject(slow_disk, gateway.process.pid, records, "fsync,fdatasync", "delay_enter=2s")
        wait_until(has_adopted, "the offer")
        site.fault("kill", "r-s2")
    put(gateway, x=7)
    campus["segments"][1]["name"] = "s3"
    site.campus_file.write_text(json.dumps(campus))
    site.run("apply", site.campus_file, check=False)
    site.run("start", "r-s2", check=False)
    wait_until(lambda: values(site, "x") == [7], "the acknowledged reading", 15)
