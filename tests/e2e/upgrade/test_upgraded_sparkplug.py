"""What a spool of release 0.3.0 knew of Sparkplug nodes: see sparkplug_sample.py."""
import json
import shutil
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import Gateway
from harness import STORED_SAMPLES, wait_until
from sparkplug_sample import OPTIONS, WAITING, publish, start_broker


def test_a_birth_is_kept_and_each_waiting_message_gets_a_verdict(clusters: Clusters, cleanup: ExitStack,
                                                                 tmp_path: Path) -> None:
    shutil.unpack_archive(STORED_SAMPLES / "sparkplug-0.3.0.tar.xz", tmp_path)
    site = clusters.up(json.loads((tmp_path / "campus.json").read_text()), "--replicas", 1)
    site.down()
    shutil.copy(tmp_path / "campus.numbered", site.dir)
    shutil.rmtree(site.dir / "data")
    shutil.move(tmp_path / "data", site.dir)
    site.up()
    broker = start_broker(cleanup, tmp_path)
    publish(broker, "NDATA", "known", 1, 40)
    gateway = Gateway(cleanup, site, *OPTIONS, "--spool", tmp_path / "spool", "--moved-spool", segment="s")
    everything = "--tag", "id=plant.known.t", "--window", "all"
    wait_until(lambda: [row["sum"] for row in site.results(*everything)] == ["41.00"], "the alias to be read")
    wait_until(lambda: sum(line["sensor"] == "plant/gappy" for line in gateway.verdicts()) == WAITING,
               "the verdicts")
