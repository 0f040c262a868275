"""Where `grove send` lacks the rows or the words that would tell, or a stream cannot wait for them."""
import pytest

from conftest import Clusters
from site_steps import campus_of
from test_send_streams import BRUSSELS, hourly, rounds_of, rows_at, stream


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, strict=False)


@known("between commas, a point is taken for decimals if thousands would be out of range")
def test_a_stream_does_not_save_thousands_as_decimals(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"bus": ["a"]}), "--replicas", 1)
    assert "0,a,saved" not in stream(site, "round,a\n0,1.234\n", '1,"1.234,5"\n').stdout


@known("in the repeated hour, an hourly sensor's second row with another value is believed")
def test_a_stream_does_not_take_a_correction_for_the_second_showing(clusters: Clusters) -> None:
    start = "time,hall\n2024-10-27 00:00,0\n2024-10-27 01:00,1\n2024-10-27 02:00,2\n2024-10-27 02:00,2.5\n"
    done = stream(hourly(clusters), start, "2024-10-27 02:00,3\n", *BRUSSELS)
    assert len(rounds_of(done.stdout)) <= 3


@known("a stream's first early times come before the evidence that its times bunch")
def test_a_stream_gives_its_first_early_times_the_leeway(clusters: Clusters) -> None:
    site, rows = hourly(clusters), rows_at([3598, 3601, 3600, 3599, 3602, 3600])
    assert rounds_of(stream(site, "time,hall\n" + rows[0], "".join(rows[1:])).stdout) == list(range(1, 7))


@known("rows that show the repeated hour once are taken for its first showing, with a note")
def test_a_file_does_not_guess_which_showing_it_has(clusters: Clusters) -> None:
    text = "time,hall\n2024-10-27 01:00,1\n2024-10-27 02:00,3\n2024-10-27 03:00,4\n"
    assert len(rounds_of(hourly(clusters).run("send", "-", *BRUSSELS, stdin=text, check=False).stdout)) < 3


@known("statuses, units and zones are found by lists of words")
@pytest.mark.parametrize("text", [
    "time,hall,Qualität\n2024-01-01 12:00,99,bad\n", "Temp/F\ntime,hall\n2024-01-01 12:00,68\n",
    "time,utc,hall\n2024-01-01 13:00,+1,20\n"])
def test_what_a_file_says_in_other_words_is_not_passed_over(clusters: Clusters, text: str) -> None:
    assert not rounds_of(hourly(clusters).run("send", "-", stdin=text, check=False).stdout)
