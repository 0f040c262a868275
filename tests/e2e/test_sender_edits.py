"""Senders, which the C++ library's feeds carry, through edits of the campus."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from grove_client import Sender
from harness import wait_until
from site_steps import apply, campus_of

SEGMENTS = {"a": ["x", "y"], "b": ["z"]}


@pytest.mark.parametrize("binding", [False, True])
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_sender_follows_its_segment_to_another_relay(
    cleanup: ExitStack, clusters: Clusters, binding: bool, is_cut_off: bool
) -> None:
    campus = campus_of(SEGMENTS)
    site = clusters.up(campus, "--replicas", 1)
    sender = Sender(site.dir, ["x"], binding=binding)
    cleanup.callback(sender.abandon)
    if is_cut_off:
        site.fault("kill", "r-a")
    before = sender.send(0, [1])
    campus["segments"][0]["relays"] = ["r-b"]
    apply(site, campus)
    wait_until(lambda: sender.relays == {"a": "r-b"}, "the new relay")
    assert [receipt.wait(30).verdicts for receipt in (before, sender.send(1, [1]))] == [{"x": "saved"}] * 2
