"""The file in which a replica keeps its settled time."""
from clusters import Clusters
from dated_senders import send_dated
from gateway_harness import final_below
from harness import wait_until
from site_steps import await_round, campus_of


def test_a_flipped_bit_in_the_clock_file_holds_no_round(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 200), "--replicas", 1)
    send_dated(site, "x")
    file = next(site.dir.glob("data/*/clock"))
    site.fault("kill", "collector-1")
    text = bytearray(file.read_bytes())
    text[next(place for place in range(6, 12) if text[place] % 2)] ^= 1  # Over two hours back.
    file.write_bytes(text)
    site.fault("start", "collector-1")
    site.first_status()
    last = await_round(site, 5)
    await_round(site, 5)  # The row has whole seconds, and must not be dated before that round.
    send_dated(site, "x")
    wait_until(lambda: final_below(site) >= last, "the round to be final", 5)
