# Text in a malformed line became a reading

**Found by** a model that tested the gateway.

**How it showed.** So did lines beside a broken value with `accept_partial=false`, and gzip of two members was refused.

**Cause.** A malformed line ended at the next line break, even within a string. A broken value was a refusal of one reading. Only one member was inflated.

**Fix.** Strings are skipped whole, a value that is no number stops a strict request, and each member is inflated within the one limit.

**Test.** `test_nothing_of_a_broken_request_or_line_is_saved`, `Messages.EachMemberOfAGzipBodyIsInflated`
