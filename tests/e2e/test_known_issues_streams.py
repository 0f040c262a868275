"""Where `grove send` lacks the words that would tell, or a stream does not wait for the rows."""
import pytest

from conftest import Clusters
from test_send_streams import hourly, rounds_of, rows_at, stream


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, strict=False)


@known("a file's times are judged as a whole, and a stream's by those so far")
def test_a_stream_that_turns_punctual_gets_the_rounds_of_a_file(clusters: Clusters) -> None:
    rows = rows_at([1000, 2000, 3599] + [3600] * 20)
    start, rest = "time,hall\n" + "".join(rows[:3]), "".join(rows[3:])
    as_file = hourly(clusters).run("send", "-", stdin=start + rest)
    assert rounds_of(stream(hourly(clusters), start, rest).stdout) == rounds_of(as_file.stdout)


@known("remarks are read by lists of words")
@pytest.mark.parametrize("text", ["Kesäaika\ntime,hall\n2024-07-01 12:00,20\n",
                                  "time,hall,comment\n2024-07-01 12:00,85,Fühler defekt\n"],
                         ids=["zone", "status"])
def test_what_a_file_says_in_other_words_is_not_passed_over(clusters: Clusters, text: str) -> None:
    assert not rounds_of(hourly(clusters).run("send", "-", stdin=text, check=False).stdout)
