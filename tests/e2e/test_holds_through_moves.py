"""A held value follows its sensor through several new ids."""
from contextlib import ExitStack

from conftest import Clusters
from site_steps import apply, await_round, campus_of, final_rows, present, put
from test_holds_through_changes import HELD, await_repeats, serving


def test_a_value_is_held_through_two_edits_in_a_row(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["hot"]}, 100, HELD), 1)
    put(gateway, hot=90)
    first = present(site) + 1
    await_repeats(site, 1, first)
    gateway.crash()
    for top in (200, 300):
        apply(site, campus_of({"s": ["hot"]}, 100, {**HELD, "max": top}))
    gateway.start()
    last = await_round(site, 40)
    assert [row["sum"] for row in final_rows(site, first, last)] == ["90.00"] * (last - first)
