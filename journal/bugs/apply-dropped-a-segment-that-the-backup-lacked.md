# An edit dropped a segment that the backup lacked

- **Found by** a model, as a tester.
- **Showed as** acknowledged readings that stayed missing after a restore. Their gateway's only segment had been added after the backup, and then removed.
- **Cause.** The check that keeps a gateway's last segment skipped those that the restored campus lacks. If the restore found no log, nothing knew that the segment had a gateway.
- **Fix.** The check covers them too. Without the whole lost log, any segment may have had a gateway, so no edit removes one until `grove retire --unheard`.
  An edit that comes back with such a segment already removed gets the relays that the newest file gives it.
- **Rejected.** `grove apply` could keep the segment by itself. That would let a key in again which the removal had shut out, and revive relays that are gone.
- **Cost.** After such a restore, an apply that removes a segment is refused once. If `site/edits` lacks the edit that added it, the file must have the segment for one apply.
- **Test.** `test_so_does_one_that_the_backup_lacks`, and `test_a_segment_can_be_removed_once_no_gateway_is_missing`. Those without a log failed before.
