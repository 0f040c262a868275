# Surveying only where a fault is

**Problem.** Every alarm flooded a survey through all relays, and the leader granted no lease until the slowest had answered. On a
portfolio some site is always leaving or returning, and some are 600 ms away.

**Method.** `grove-sim-portfolio`: about 1,200 relays in 300 sites, round trips of 12 to 600 ms plus up to as much jitter, up to 2% loss,
1 round/s. One seed a row. A source at a near site asks for its lease three times a second. The middle column has the changes of
[patience-at-scale.md](patience-at-scale.md) and [refusals.md](refusals.md), so the last shows what local surveys gain by themselves.

| trouble | figure | 0.7.0 | whole surveys | local surveys |
| --- | --- | --- | --- | --- |
| two sites leave and return | relays surveyed | 1,192 | 1,192 | 8 |
| | a bystander's longest wait for a lease | 3,430 ms | 3,130 | 60 |
| a site's relays are killed | relays surveyed | 1,194 | 1,194 | 12 |
| | wait for a lease | 1,610 ms | 1,460 | 90 |
| 9% of sites are cut off for about a minute | relays surveyed | 1,171 | 1,171 | 120 |
| | wait for a lease | 9,610 ms | 3,680 | 50 |
| | bystanders' longest wait to saved (1,700 when calm) | 9,302 ms | 2,942 | 1,754 |
| | epochs | 39 | 6 | 30 |
| the busiest core is killed | victims' longest wait | 4,904 ms | 4,027 | 2,278 |

A storm has more epochs, since a survey of 1 ms gathers fewer alarms than one of 3 s. Its backlog needed no new rule: it goes aside, as before.

## Options

| option | outcome |
| --- | --- |
| Each relay reports its links as they change, with no epochs | Not built. The barrier, routes and orders would all need a second form. |
| A subtree behind one link answers from its last echo | Not built. A third of sites have two uplinks, and would still all be asked. |
| The leader names the relays to survey | Not built. It does not know the control tree, and relays pass on only the gravest alarm. |
| The survey follows the alarms' trail back down, and only orphans take new parents | Built. Echoes, barrier and orders stay as they were. |
| Also ask all neighbours of a suspect | Dropped on paper. One site that suspects its city would have 500 others asked. |

Campuses of up to 1,000 nodes keep the whole survey. We expected local ones to be slower there, since a failure often takes two. They were
not. On 40 seeds of `grove-sim-repair`, victims waited 692 ms at the median and 4,434 at most with whole surveys, exactly as in 0.7.0, and
647 and 3,722 with local ones (`sim_repair_with_local_surveys`). The limit stays because the benchmark campuses have not been run
with local surveys on real processes, and because only a whole survey renews the whole control tree. A portfolio of 200 far sites would gain from a lower one.

## What the simulators found

- A whole survey that left doubts was repeated as a local one. Relays had asked for their leases already, and the leader dropped those
  requests as from relays that had moved: 9 of 1,500 seeds never finished.
- A relay outside a survey opened a returned link to an orphan whose echo was then lost. The orphan's partials arrived after their
  resends. That cost refusals in 1 of 143 seeds. Such a link now waits for the next survey.
- A few more bytes in each survey gave every seed a new story, and `grove-sim-locality 143` met the known wait of 1.3 s on a thin
  tree's block. The new fields now take no room unless they are used, so that seed has its old story. The wait itself is not fixed.

## Real processes

kestrel-portfolio at full size, troubled, one run of 63 s with paced links, while others' work held the load average at 140: 63 million
readings and none wrong, 22 epochs, and no reset but the killed leader's. A site's loss or return ordered 1 to 5 relays, and the storm's
return 1,117. The median wait was 2.1 s and the p99 11.7 s. The storm's 16 s drained in 19 s.

## What is still not local

- The leader mends the whole plan, works out all orders and logs the whole plan in each epoch. An epoch that asked nobody took 58 and 144 ms at
  full size. A plan that is changed and logged by differences would remove that.
- Surveys run one at a time, so one that waits for a far site delays the next repair, though no lease.
- A new plan orders every relay. That follows a core's loss, and once in a term the return of the last site that was away.
- Slow links in two places make plans presume that all links are slow.
- A relay looks at all its links in each poll, which a city of 500 sites feels.
