# A restarted pair waited for its spare, and the status blamed a member

- **Found by** a model, as a tester.
- **Showed as** two members that took nothing for 90 s after a restore. The status said that one waited for the other.
- **Cause.** They need the word of every listed host, and the status knew only of members.
- **Fix.** The status names the silent spare, and `grove retire` keeps both members.
- **Weighed.** Asking only the members. Then A can go on alone, add C and leave the journal to it, and return on an old disk beside B, which was off throughout. Both name the old roster, as two sound members would.
- **Test.** `test_two_members_that_restart_across_a_restore_name_their_spare`.
