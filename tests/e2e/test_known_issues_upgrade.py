"""Open faults of an upgrade from 0.7.0."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from test_upgrade_after_changes import Upgraded


@pytest.mark.xfail(reason="the spool has forgotten what it sent under a former id", strict=False)
def test_late_held_values_count_after_a_restore_has_undone_an_edit(clusters: Clusters,
                                                                   cleanup: ExitStack) -> None:
    upgraded = Upgraded(clusters, cleanup, "restore_to_an_earlier_lease")
    upgraded.start_gateway()
    upgraded.check()
    assert not (upgraded.sample / "spool/undelivered.csv").exists()
