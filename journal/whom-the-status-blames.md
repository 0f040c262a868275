# Whom the status blames

## The problem

A source was absent if the log had nothing new from it. So while replicas waited for an override, the status called a healthy gateway absent and advised
retiring it, which loses acknowledged readings. The same followed from full disks, a roll call, a replica that was catching up, and a thin link.

## Options

| option | verdict |
| --- | --- |
| List no absence without a leader. | It hides sites that had gone before. And just after an election every gateway is "absent for an hour", which fires the alert. |
| Start every clock again at an election. | Each election hides the true absences for 25 s, and resolves their alerts. |
| Take a gap between entries for an outage. | A campus whose only gateway is dead has such gaps too. |
| Keep the last time between two terms, and count patience only before or after it. | Chosen. It needs no stored state, and replicas agree on it. |

These were weighed, and only the last was built. If the log was idle before an election, the outage seems to start at its last entry, so a lone dead gateway is unlisted for 25 s.

A gateway already reports to the leader every 3 s. One that is heard is now called behind, and one that is cut off gets the advice to mend the path. Only one that is silent behind
a working relay is ever offered for retirement, after the advice to bring it back.

## At 5,000 sites

Every cap that took the first N hid a rare trouble behind a common one: 2,000 reports at the leader, words for 50, 100 in the JSON, and 3 in the problems. The caps
are now for each kind. Sites are listed by age, since the oldest three would be the same every day.

With 1,000,000 sensors and 2,500 of 5,000 sites away, the problems took 2 lines. `grove status` took 0.4 s, `/v1/status` 0.5 s for 1.2 MB, and `/metrics` 0.44 s for 2.8 MB,
in one run on a shared machine.

## Senders' refusals

A refused reading never leaves its sender, so the collector cannot count it. Inferring it from skips would blame every slow device. The client library now sends
the report that gateways send, marked by a prefix on its kinds, so that no message changed and relays of 0.7.0 pass it on. The first goes 3 s after a refusal. A short
`grove send` has ended by then, and its user has seen the verdicts.
