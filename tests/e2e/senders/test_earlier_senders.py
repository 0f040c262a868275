"""Settings that mean nothing to a sender do not shut out one of an earlier release."""
from clusters import Clusters
from harness import Json
from site_steps import apply, campus_of

LAST_CAMPUS_FORMAT_OF_0_7_0 = 4
GATEWAY = {"name": "g", "segments": ["s"], "hosts": ["one", "two"], "options": ["--influx", "8086"]}
SETTINGS: list[Json] = [{"minute_retention_s": 10**7}, {"backup_folder": "/b"}, {"gateways": [GATEWAY]}, {}]


def test_the_servers_settings_leave_the_senders_campus_in_its_format(clusters: Clusters) -> None:
    campus = campus_of({"s": ["x"]}, retention_s=10**6)
    site = clusters.up(campus, "--replicas", 1)
    for setting in SETTINGS:
        apply(site, campus | setting, "--delete-results")
        assert (site.dir / "campus.numbered").read_bytes()[0] <= LAST_CAMPUS_FORMAT_OF_0_7_0
        assert "Nothing differs" in site.run("apply", site.campus_file).stdout
