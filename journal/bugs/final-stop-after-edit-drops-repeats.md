# A final stop just after an edit dropped repeats

**Found by** a model that tested the gateway.

**How it showed.** 18 of 35 final rounds lacked a held value.

**Cause.** The collector named every retired id as removed, even one that an edit had only replaced. The leaving gateway ended that seat at the edit, and took
no new one.

**Fix.** An id that has a successor in its segment is no removal, so the seat lasts until the stop. **Cost:** those rounds count in the old series, as at a
gateway that is cut off.

**Test.** `test_a_value_is_held_until_a_final_stop_that_follows_an_edit`
