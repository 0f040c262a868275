"""An override is accepted although too few replicas are left for it, and no leader comes."""
import json

import pytest

from clusters import Clusters, Machines
from harness import wait_until
from replica_machines import campus_at, destroy, install


@pytest.mark.xfail(reason="the override counts empty replicas, which wait for each other", strict=False)
def test_an_override_of_one_survivor_in_five_brings_a_leader_or_is_refused(clusters: Clusters,
                                                                           machines: Machines) -> None:
    site = clusters.prepare(campus_at(1, 2, 3, 4, 5))
    site.run("init", site.campus_file, "--replicas", 5)
    install(site, machines)
    site.first_status()
    site.send_and_check(range(3))
    for name in "1234":
        destroy(machines, name)
    site.campus_file.write_text(json.dumps(campus_at(6, 7, 8, 9, 5)))
    site.run("init", site.campus_file)
    install(site, machines)

    def status() -> str:
        return site.run("status", check=False).stdout

    wait_until(lambda: (text := status()).count(" in term ") == 5 and "cannot reach" not in text, "answers")
    outcome = site.run("override", "--all", check=False)
    if outcome.returncode == 0:
        assert "leader in term" in status(), outcome.stdout + status()
    else:
        assert "restore" in outcome.stderr.lower()
