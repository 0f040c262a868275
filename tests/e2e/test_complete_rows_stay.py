"""A row that has been complete stays so."""
from contextlib import ExitStack

from conftest import Clusters
from gateway_harness import HTTP, Gateway
from harness import wait_until
from site_steps import WIDER, apply, await_round, campus_of, put
from test_holds_through_changes import serving
from test_holds_under_new_ids import edit


def test_a_move_to_a_longer_lateness_reopens_no_row_of_an_earlier_id(clusters: Clusters,
                                                                     cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["a", "x"], "t": ["b"]}), 5)
    slow = Gateway(cleanup, site, *HTTP, "--lateness", 300, segment="t", name="slow").ready()
    put(gateway, x=1)
    last = await_round(site, 1)
    edit(site, gateway, campus_of({"s": ["a", "x"], "t": ["b"]}, metric=WIDER))

    def completeness() -> set[bool]:
        return {row["complete"] for row in site.results("--to", last, "--tag", "id=x")}

    wait_until(lambda: completeness() == {True}, "the first id's rows to be complete")
    apply(site, campus_of({"s": ["a"], "t": ["b", "x"]}, metric=WIDER))
    slow.logged("granted 2 sensors")
    await_round(site, 10)
    assert completeness() == {True}
