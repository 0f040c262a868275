# An emptied segment stopped a restart

**Found by** a model that checked a record of requests against the promises.

**How it showed.** An edit moved the last sensor out of one of a gateway's segments. Every later start failed, with acknowledged
readings in the spool.

**Cause.** The check against a mistyped segment looked only at sensors in service.

**Fix.** At a start, retired sensors satisfy it too. A gateway that the campus file lists is still checked strictly, by `grove
apply`.

**Test.** `test_a_gateway_starts_again_after_an_edit_has_emptied_a_segment`
