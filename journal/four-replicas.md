# Four replicas, and what an empty disk may say

## The problem

The restart rule made a replica wait for both peers, and counted any answer. Its status advised starting a missing peer "with
an empty disk if need be". With an old disk on the waiting replica that is two lost disks, and a final round was erased. And
with one of three gone for good, any restart needed an operator.

## An empty peer

| rule | outcome |
| --- | --- |
| Change only the advice. | An operator or a script that replaces a disk does the same harm unadvised. |
| An empty answer does not count. | Not enough, on paper: the empty replica is itself vouched for by the old one, elects the third, copies its short log, and then vouches. |
| Also, only peers that have met the rule vouch for an empty replica. | Still loses, on paper, if the old replica heard of the longer log once and asks again. |
| "Has met the rule" includes having reached the log that it was told of. | Chosen. It fits the flag that a report already had, so the wire is unchanged. |
| A replica that was empty vouches only once it has caught up. | Rejected: one restart of the leader during a long copy would stop all saving. |

Empty means no entry, whatever the term: the folder from `grove init` and a bootstrapped replica both have a term.

The cost: three replicas that lose power and one disk now wait for one `grove override`. They cannot tell that from the case
that lost a round, in which the old disk and the lagging one may even hold the same log. It also broke the documented way to
move a replica, which restarted the others while the new one was empty. Replicas now take addresses on SIGHUP.

## Four

A restarted replica needs two vouching peers, of two or of three. Five would need more than the rule gives, so it is refused.

- The commit gate still tells libraft of acknowledgments only when they complete a majority, since it never forgets one.
- Two replicas in one term meet every majority of three, so I first thought them enough for a read. But the one in common may have
  forgotten a later term while its acknowledgment was in flight. Reads need three.

The consensus test runs 150 seeds each on three, four, and four with one destroyed halfway, with old and empty disks. The
simulator draws four replicas in a fifth of its seeds, tries to destroy one in half of those, and still catches the planted bug that drops the floor.

libraft is pinned to 0.22.1, the only version that was run: the adapter reads its private fields.
