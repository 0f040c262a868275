"""Hosts that lack the key of one segment."""
import shutil
from dataclasses import replace

from gateway_harness import Gateway
from harness import Cluster, wait_until
from second_hosts import SECOND_COPY
from site_steps import campus_of

CAMPUS = campus_of({"s1": ["x"], "s2": ["y"]})
REFUSAL = "lacks the key of segment s2"


def without_second_key(site: Cluster) -> Cluster:
    partial = replace(site, dir=site.dir.with_name("partial"))
    shutil.copytree(site.dir, partial.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    shutil.rmtree(partial.dir / "segments/s2")
    return partial


def is_refused(newcomer: Gateway, by: Gateway) -> bool:
    wait_until(lambda: REFUSAL in by.log_file.read_text() or SECOND_COPY in newcomer.log_file.read_text(),
               "the hosts to meet")
    return SECOND_COPY not in newcomer.log_file.read_text()
