# Local repair in place of the global epoch

**Problem.** In 0.2.0 every repair was an [epoch](epochs.md) in which all relays dropped what they held and all sources resent. One
leaf that crashed every 2 s took everybody's p99 from 0.2 s to 9 s. The last commit with that design is 7fd75f0, and cfc0ce2 replaced it.

## Side by side

Real processes and kernel links, by `bench/troubles.py`. The left column was measured on d34dec0 when the problem was reported. The
right one is single runs of 10 s, made while local repair was being tuned, on a machine with a load average of 50 to 130.
[release-figures.md](release-figures.md) has the repeated runs on a quiet machine.

| trouble | global epoch: p99 | local repair: bystanders' p99, and calm |
| --- | --- | --- |
| a leaf crashes every 2 s; thin-tenants at 80% | 9.2 s | 203 ms, 199 |
| two processes with one key; thin-buildings at 50% | 31 s | 227 ms, 221 |
| a segment at a quarter of what it needs | 10 s | 238 ms, 207 |
| a source 30 s ahead | 4 s | 199 ms |
| a flapping link; a pausing relay; a crash loop | seconds | 258; 227; 219 ms |
| an edit; a better plan; a building catching up | seconds | 217; 295; 254 ms |

No bystander resent anything. The tidy campuses kept their rates: 135.6, 129.2, 110.9 and 124.8% of the bound on kestrel-thin,
thin-tenants, thin-buildings and floors.

## Options

| part | options | choice |
| --- | --- | --- |
| new parents | backup parents in the plan; or a survey that discards nothing | The survey. It takes tens of milliseconds, and backup parents need loop-freedom under two failures. They were not built, so they have no figures. |
| who resends | the orphans' sources; or the orphan, from what it kept | The orphan. Its partials are already merged, so a resend costs one link's worth. The price is memory for partials without an ack. |
| what is resent | all that has no ack; or only what the log lacks, after a barrier | The barrier. A blind resend can merge with other sources' first attempts, and the ledger refuses those with it. |
| orders | to every relay; or only where they change | Differential. On thin links the full orders and echoes were most of an epoch's time. |

The barrier is for speed alone. Without it (`sim_without_barrier`) every promise still holds, and only `grove-sim-locality` objects.

## Wrong guesses

- *Once nothing is dropped, bystanders will not notice.* They did, in four other ways. The hold allowed for whole packets on every
  link, so one silent leaf delayed its neighbours by that much: it now follows what inputs really take. A leaf's loss changed the heights
  and so the orders of all above it. A building that could only crawl shrank everybody's window. A backlog pulled the credit floor back.
- *A source learns its home from the next Welcome.* Repairs no longer bring one, so sources never went home. Orders now name guests.
- *A parent that answered the survey is safe to ask about.* It may fail just after, with partials still in its neighbours.
- *Cheap repair makes `Patience` and `ChangePace` needless.* Both stayed. A survey of a busy machine still costs processor time, and
  links that come and go still need their news gathered.

## The credit floor

Bystanders want a floor that leaves a laggard at once. Overload wants one that waits for it.

| floor | result |
| --- | --- |
| the slowest source that keeps up (0.2.0) | Fair, 0.95, but one slow segment slows all. |
| within half a window of the median, unless the source is fast | Bystanders are safe. At twice the bound, fairness fell to 0.38 to 0.60. At the highest rate the fullest segment fell off the floor and never returned: no round became final. |
| the same with room; in overload, wait for all above a quarter of the rate | Fairness 0.84 in one run, and a level rate. Chosen. |

Overload is judged by the pace of the median source and by the backlog that marks report. Relays are not told the median's lead then:
a building behind the median saw no backlog, held briefly, stopped merging and fell further behind (107 to 117% of the bound on
kestrel-thin with room values, against 302 to 309% with the backlog measured from the floor).

## Long thin chains

On a chain of 190 hops, where a survey takes 3 s, bystanders still waited 16 to 19 s, as with the global epoch. The log showed why. The
crashing leaf was the bottleneck, so each crash made a better plan possible, and each return made the old one best again. Changing the
trees of 200 relays on links of 31 kbit/s costs more than any failure. A plan now stays while what is down costs the others nothing.
That alone changed little, because rounds arrive there in lumps and one lump passed for overload. With the pace sampled over a
quarter of a window, the p99 was 1.2 s.

## Short of processors

Four campuses of 500 relays at full speed at once, on a machine with a load average above 200. One run each, in % of the bound:

| | floors | thin | thin-buildings | thin-tenants |
| --- | --- | --- | --- | --- |
| 0.2.0 | 105 | 131 | 116 | 133 |
| silent after 95 ms | 31 | 142, unsteady | 135 | 152 |
| silent after 600 ms in overload | 35 | 165 | 135 | 154 |

So false failures were not what held back kestrel-floors, which makes 136% alone. Its links are then measured as slow. The likely cause is
that relays which decode 840 series from each child get too little processor time. It is not solved.

## What 100,000 seeds found

- Orders carry credit, and a parent told only large changes. A floor that went down and up again left a child with the low one for good.
- A source that went home by choice rested the relay that it had left, and so had none when home failed.
- A survey that crossed a Reset left a link live at one end only, and a stale partial then blocked the barrier.
- A source that waited to move home stopped sending the rounds that it had leapt over.

With these fixed, seeds 1 to 100,000 held every promise at e4ab2ca, and so did 1,000 seeds of the locality simulator.

A simulated campus of 20,000 relays with a bound of 80 rounds/s gave no figure: its first survey had not ended after 24 s.

**Calm waits.** Repeated runs of several campuses side by side suggested that calm waits on thin links had grown. One run of each
release at the same moment, on thin-tenants at 50%, gave a p99 of 217 ms against 203 ms for 0.2.0.
