# Two uncommitted tails needed an override

- **Found by** a model, as a tester.
- **Showed as** no leader after an upgrade, until `grove override` on two of three replicas.
- **Cause.** Each set its converted log aside and started empty, so the restart rule saw two lost disks.
- **Fix.** A process that has met the rule and then empties its own disk for a leader remembers that: it keeps its term, and one peer that has met the rule vouches for it.
- **Left.** If both also crash before they have copied the leader, they are two empty disks.
- **Test.** `test_two_uncommitted_tails_need_no_override`.
