# The status gave two advices on retiring

- **Found by** [an independent check](../independent-check-of-0.10.md#the-wait).
- **Showed as** one problem that said `grove retire` loses nothing, and a second that said it gives up every undelivered reading.
- **Cause.** The second knew that a copy is left only if a member waited for another member, and not if it waited for a spare.
- **Fix.** Both waits now count, for all the gateway's segments, and also in the field `retiring` of the status in JSON.
- **Test.** `test_an_only_member_that_reboots_waits_for_its_spare`
