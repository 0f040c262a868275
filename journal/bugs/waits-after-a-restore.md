# Needless waits after a restore, and a wrong word on one

Models found these, as testers.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A segment had moved, and got a new key. Rounds waited for its former gateway, and only `grove retire --force` ended that, with a loss. | That gateway still had the old key, so it took no detour. | It also takes one for a former segment that stays silent while another answers. | `test_so_do_those_of_a_segment_that_has_moved_and_has_a_new_key` |
| Rounds waited for a binding sender that had closed after the backup. | The note of the replaced log had only gateways. | It lists the binding leases that were open, and the others end. | `test_a_binding_sender_that_closed_after_the_backup_can_start_again` |
| One site that was away kept all sites' rows incomplete. | Any gateway might have got any sensor. | With all of the replaced log and its edits, only the series of that gateway's segments wait. Without, that cannot be known. | `GateTest.OnTheSameDisksASiteThatIsAwayKeepsOnlyItsOwnRowsIncomplete` |
| Two members that had restarted waited for their spare. | A spare could know of a roster that the restored log lacks. | With all of the replaced log it cannot, so they go on. | `test_two_members_that_restart_across_a_restore_need_no_spare` |
| The status called a gateway absent that waited for `grove retire --unheard`. | Absences went by rows. | One that has reported and may not deliver is not absent. | `test_a_gateway_that_waits_at_the_gate_is_not_taken_for_lost` |
