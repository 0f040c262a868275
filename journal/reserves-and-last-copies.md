# Reserves and last copies

## The problem

In eight scripts a site with the default reserve failed where a site with one copy did not. In four more, a program discarded the last copy of acknowledged readings.
The journal knew of a host only whether it was current, had room and was leaving. It did not know what that host could do as the primary, or what a spare's copy was worth.

## What was chosen

Hosts tell each other an *intent*: their inputs, whether they are dismissed, and whether they have been away. Offices, heirs and trimming go by that.
A copy that is about to be put aside is folded, and is either used or listed.

| question | options | chosen |
| --- | --- | --- |
| Who goes on when two members lose each other? | A fixed head start only moves the race to when the keeper returns. A keeper that watches hosts needs a clock. | The reserve waits 3.5 s in which the keeper answers. Waiting beside a spare too missed the 10 s in 2 of 5,000 seeds, so it then does not wait. |
| A host whose key was replaced reaches nobody. | Accepting the old key would deliver a thief's readings. A host that goes on alone unasked forbids the reserve to deliver. Ordering the installs does not help by hand. | The reserve asks the keeper on its behalf. 30 of 30 rounds were taken, against 0. |
| What is a spare's copy worth at a retirement? | Listing it gave 0 of 500 in results. Always using it could fill cells twice. | Used if the log is not ahead of it: 500 of 500. Otherwise listed. |
| How long does an only member wait for a spare? | 6 s lost readings to a slow boot. For ever stops each site that restarts just after losing its standby. | 60 s, and a later spare lists. This is not the safe side, and stays a known issue. |
| When does a full disk drop delivered readings? | At once and all, as before, lost half a restore. Never would stop a small disk for good. | After 20 s, by halves, and only while the collector answers. |

## Wrong guesses

- I let a reserve keep rounds open for ever, and forgot that `grove retire` spares any host that has taken over. A tester found that within 20 minutes.
- I counted a reserve's room as the journal's. The office then swapped 166 times in 100 s, since a primary that gives way regains room by dropping its last records.
- A standby's list of what the primary had given up was empty at first. Ending a lease hides its rows, so the note must say where they had ended.
- Eleven tests leaned on the handover to an absent standby, six of them only to build a backlog.
