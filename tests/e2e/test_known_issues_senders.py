"""Open faults of the clients."""
import pytest

from conftest import Clusters
from grove_client import Sender
from site_steps import campus_of


@pytest.mark.xfail(reason="a segment's token is the sender's plus the segment's id", strict=False)
def test_senders_with_neighbouring_tokens_both_attach(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    with Sender(site.dir, ["y"], binding=True, token=1):
        Sender(site.dir, ["x"], binding=True, token=2).close(10)
