# One segment's key got a host a copy of its gateway's other segments

- **Found by** a model, as a tester.
- **Showed as** a machine with only `segments/s1` standing by as the second copy of a gateway of s1 and s2.
- **Cause.** A host showed one key, by TLS, and the collector lists whoever names the gateway through any of its segments.
- **Fix.** Each end of a connection asks the other to prove the keys of the gateway's other segments. All hosts have the same key files, so a proof is an HMAC of the TLS session's
  exported secret under that file. A gateway of one segment exchanges nothing more.
- **Not at the collector.** It would have to store which keys each host has shown, and several hosts share a key, so any could report under a member's name.
- **What failed.** At first members had to prove their keys too. Another model then restarted a gateway between two hosts' installs of a rotation, or of an added segment.
  The reserve took the journal, and 0 of 60 rounds were taken. A host now exempts those that it has seen in a roster since its start, and all 60 are.
  `test_a_member_returns_while_a_new_key_has_reached_only_the_other` failed before. A changed program can report under such a name.
- **Cost.** Any other host with a different key for one of the segments cannot join until it is installed. So it is for a former member, if the other has restarted since.
- **Left.**
  - A third model showed what that cost can be: a lone member that restarts with no uplink waits for the spare that it refuses. This is new with the fix, which stays,
    since the stall needs an unfinished install and three faults, and the leak needed none. A mend must store former members, or let a spare answer without joining.
    `test_a_restarted_host_serves_beside_a_spare_that_lacks_a_new_key` is expected to fail.
  - A connection that is open when the gateway gains a segment stays open, and a key is demanded only once the journal has a lease there. Bundles arrive one by one, and a former host gets none.
    Cutting it would let the host without the key win the roster, or leave a reserve with no inputs alone, in each such edit.
  - 0.8.0 can prove no further key, and hosts may be upgraded one at a time. So a host that the spool listed at the start may claim that release, until it has been met with this one.
    Only a changed program does so, since 0.8.0 cannot get itself listed. Nothing stored says that a journal has no such host any more.
  - A journal keeps delivered readings of segments that its gateway has given up, and a new host gets no key for those.
- **Test.** `test_hosts_keys.py`. The first case that is left has an expected failure in `test_known_issues_guards.py`.
