"""Open faults in what a gateway makes of the time in which it heard nothing."""
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from test_absences import BridgedSite


@pytest.mark.xfail(reason="a bridge's notice is taken for a gap", strict=False)
def test_a_bridge_that_connects_spares_a_value_that_the_rebirth_confirms(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    bridged = BridgedSite(cleanup, clusters, tmp_path)
    bridged.be_reborn(20)
    assert bridged.earlier_rounds() == list(range(bridged.first, bridged.last))
