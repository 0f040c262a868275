# A flush after an edit got 204 and did not count

**Found by** a model that tested the gateway.

**How it showed.** 29 of 40 values never counted.

**Cause.** A value whose own round was closed was taken for the open rounds, and the request's next line displaced it.

**Fix.** Such a value is now `refused:late`. Since [the new id amends the former id's repeats](new-id-leaves-former-repeats.md), few edits close a round.

**Test.** `tests/e2e/test_holds_through_changes.py`, `test_a_flush_after_an_edit_gets_success_only_if_it_counts`
