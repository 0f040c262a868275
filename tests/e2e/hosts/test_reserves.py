"""A reserve that lacks inputs keeps rounds open, but not against a person's will."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway
from harness import wait_until
from site_steps import campus_of, final_rows, present, put


@pytest.mark.parametrize("inputs", [(), (*HTTP, "--lacks-inputs")], ids=["none", "some"])
@pytest.mark.parametrize("how", ["retire", "hand over"])
def test_rounds_do_not_wait_for_the_reserve_of_a_gateway_that_has_ended(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, inputs: tuple[object, ...], how: str
) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y", "z"]}, grace_s=2), "--replicas", 1)
    options = "--lateness", 1, "--name", "house"
    Gateway(cleanup, site, *HTTP, "--lateness", 1, segment="b", name="other").ready()
    first = Gateway(cleanup, site, *HTTP, *options, segment="a").ready()
    Gateway(cleanup, site, "--reserve", *inputs, *options, "--spool", tmp_path / "reserve", segment="a",
            name="reserve").logged("as the second copy")
    put(first, x=1)
    if how == "retire":
        first.crash()
        wait_until(lambda: "runs on a reserve" in str(site.status()["problems"]), "the reserve", 60)
        assert "--force" in site.run("retire", "--segment", "a", check=False).stderr
        site.run("retire", "--segment", "a", "--force")
    else:
        first.hand_over()
    assert sum(row["count"] for row in final_rows(site, 0, present(site) + 10)) == 1
