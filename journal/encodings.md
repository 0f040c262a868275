# Encoding sensor sets and sums

**Problem.** Every partial must say exactly which sensors it holds. The flow bound counts only fixed-width records, so sets
and headers all count against Grove.

**Method.** `bench/study/study.py CAMPUSES encodings`. Every figure is simulated, from one run; the study's page, `bench/study/README.md` of commit d34dec0,
says what that leaves out.

| option | each partial carries |
| --- | --- |
| none | Grove: one byte that names a cover sent earlier. Counts are implied, and sums are packed in the fewest bits. |
| `--sets ranges` | also its set, as ranges |
| `--sets bitmap` | also its set, as a bitmap from its lowest id to its highest |
| `--sets roaring` | also its set, as a run-optimized CRoaring 0.2.66 bitmap in the portable format |
| `--model-records` | count, sum and sum of squares in the flow model's whole bytes |

The other sets are really encoded and sent, but the receiver skips them and uses the named cover. So this compares bytes
alone, and overstates each by that one byte a partial. Skips are sent the same way in all.

Encodings at full speed: % of bound (simulated):

| campus | Grove | `--sets ranges` | `--sets bitmap` | `--sets roaring` | `--model-records` |
| --- | --- | --- | --- | --- | --- |
| kestrel-thin | 131 | 131 | 72.8 | 129 | 86.3 |
| kestrel-thin-buildings | 117 | 115 | 25.6 | 113 | 89.9 |
| kestrel-thin-tenants | 133 | 130 | 55.0 | 128 | 87.7 |
| ring-tenant-400-500 | 118 | 116 | 30.8 | 114 | 85.9 |

Encodings at 40 rounds/s: B/round, partials (simulated):

| campus | Grove | `--sets ranges` | `--sets bitmap` | `--sets roaring` | `--model-records` |
| --- | --- | --- | --- | --- | --- |
| kestrel --rate 40 | 9,738 | 12,477 | 25,929 | 17,591 | 14,421 |
| kestrel --rate 40 --untidy | 16,020 | 21,541 | 59,166 | 32,056 | 22,720 |

## What it showed

- **The sums matter most.** With the model's records these campuses reach 86 to 90% of the bound, short of the target.
  Implied counts and packing give 30 to 52% more, and are the only reason that Grove passes 100%.
- **Naming covers gains little rate:** at most 3 points over ranges, because a loaded partial holds many rounds and a subtree
  is a few ranges of ids. At one round a partial, ranges take 28 to 34% more bytes. Naming also lets a relay check once that
  its children are disjoint, and not in every round.
- A bitmap loses 44 to 78% of the rate. Roaring loses 2 to 5 points, and at 40 rounds/s takes 41 to 49% more bytes than
  ranges: its header is larger than most of these sets.
