"""Where `grove send` lacks the rows or the words that would tell, or a stream cannot wait for them."""
import pytest

from conftest import Clusters
from test_send_streams import hourly, rounds_of, rows_at, stream


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, strict=False)


@known("a stream's first early times come before the evidence that its times bunch")
def test_a_stream_gives_its_first_early_times_the_leeway(clusters: Clusters) -> None:
    site, rows = hourly(clusters), rows_at([3598, 3601, 3600, 3599, 3602, 3600])
    assert rounds_of(stream(site, "time,hall\n" + rows[0], "".join(rows[1:])).stdout) == list(range(1, 7))


@known("remarks above the header are read by lists of words")
def test_what_a_file_says_in_other_words_is_not_passed_over(clusters: Clusters) -> None:
    text = "Czas letni\ntime,hall\n2024-07-01 12:00,20\n"
    assert not rounds_of(hourly(clusters).run("send", "-", stdin=text, check=False).stdout)


@known("a code of several digits looks like a measurement")
def test_a_long_status_code_under_an_unknown_title_is_not_passed_over(clusters: Clusters) -> None:
    text = "time,hall,Stav\n2024-07-01 12:00,99,404\n"
    assert not rounds_of(hourly(clusters).run("send", "-", stdin=text, check=False).stdout)
