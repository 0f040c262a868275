"""`grove apply --dry-run` says what the real run would do."""
import json
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import HTTP, Gateway
from site_steps import campus_of


def test_a_changed_calibration_is_listed(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"bus": ["boiler", "hall"]}), "--replicas", 1)
    for change in {"scale": 10}, {"offset": 1}, {"unit": "degF"}:
        campus = campus_of({"bus": ["boiler", "hall"]})
        campus["segments"][0]["sensors"][0].update(change)
        site.campus_file.write_text(json.dumps(campus))
        assert "sensors changed (1): boiler" in site.run("apply", site.campus_file, "--dry-run").stdout


def test_a_dry_run_refuses_to_remove_the_segment_of_a_gateway(clusters: Clusters, cleanup: ExitStack) -> None:
    site = clusters.up(campus_of({"kept": ["a"], "bus": ["b"]}), "--replicas", 1)
    Gateway(cleanup, site, *HTTP, segment="bus").ready()
    site.campus_file.write_text(json.dumps(campus_of({"kept": ["a"]})))
    dry = site.run("apply", site.campus_file, "--dry-run", check=False)
    assert dry.returncode == site.run("apply", site.campus_file, check=False).returncode == 1
