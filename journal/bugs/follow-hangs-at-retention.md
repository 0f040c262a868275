# A follower hung when retention passed its start

**Found by** a model that tested the clients.

**How it showed.** `--follow --last 10s --window 1h` printed nothing more, and no error.

**Cause.** The start lay inside a minute that was dropped before the window closed. The stream failed, and the resumed one was accepted and failed again.

**Fix.** A start that the reader did not name moves to the next whole minute: at once if the first window is bound to outlast the retention, and otherwise when it is dropped. A named start that cuts a dropped minute gets 410 before the stream opens.

**Cost.** Such a first window leaves out up to a minute. Its `round` says so.

**Test.** `QueriesUnderRetention.AFollowersFirstWindowShrinksToWholeMinutes`, `AStartThatWasNamedNeverMoves`
