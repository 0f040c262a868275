"""A reserve without inputs first starts just after a restore, while its gateway's host is out of reach."""
import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import HTTP, Gateway, final_below
from harness import wait_until
from mqtt_steps import values
from site_steps import campus_of, present, put, retire_unheard


def test_it_joins_that_host_and_holds_up_no_round(cleanup: ExitStack, clusters: Clusters,
                                                  tmp_path: Path) -> None:
    def host(name: str, *options: object) -> Gateway:
        return Gateway(cleanup, site, *options, "--lateness", 2, "--spool", tmp_path / name, name=name)

    site = clusters.up(campus_of({"bus1": ["x"]}), "--replicas", 1)
    site.run("backup", tmp_path / "backup")
    first = host("first", *HTTP).ready()
    put(first, x=1)
    first.process.send_signal(signal.SIGSTOP)
    site.fault("kill", "collector-1")
    shutil.rmtree(site.dir / "data/collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    reserve = host("reserve", "--reserve")
    wait_until(lambda: list(tmp_path.glob("reserve/journal/*.records")), "a journal of its own")
    first.process.send_signal(signal.SIGCONT)
    end = present(site)

    def is_final() -> bool:
        retire_unheard(site)
        return final_below(site) > end

    wait_until(is_final, "final rounds", 90)
    reserve.logged("as the second copy")
    assert values(site, "x") == [1]
