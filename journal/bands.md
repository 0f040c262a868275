# Bands and occupied hours

**Problem.** Tried as an owner would, the share of time in range came out as 100% from floors' means, where the truth was 85%.

## Counts

| option | verdict |
| --- | --- |
| A mergeable sketch | Not built. It is approximate, and a held value could not be taken out of a running record. |
| Each band as a series of its own | Not built. It would repeat both sums for each band, and covers count sensors by series. |
| Counts beside each record | Chosen. Only the first relay needs the edges, which come with the grant. Covers carry only their number. |

The number of bands rides in unused high bits of a metric's steps, so a campus without bands has the same bytes as before.
The last band is implied by the count. A series' first record in a partial has plain counts, and later ones Rice codes of the
change. The stream keeps no state for them, so checkpoints are unchanged.

`grove bench --rate max --seconds 8`, 960 sensors by floor on 20 relays with links of 0.3 Mbit/s, one run each on a busy machine:

| edges | bound | uniform values | room values |
| --- | --- | --- | --- |
| none | 758 | 1,040 | 2,196 |
| 9 | 362 | 596 | 1,726 |

An edit of the bands makes a new definition of the metric, as one of its range does. Changing them in place would need every relay
to switch at one round. A window across the edit keeps the edges that all its definitions have.

## Hours

A round counts if the clocks show one of the times at its start. That needs no rule for skipped or repeated hours. A window is read
as its stretches, 512 stretches by 32 series at a time. For 2,000 series in three zones and 90 days of hourly rounds, the total
takes 32 to 44 ms without hours and 228 to 304 ms with office hours.

Each series' hours follow its own tag `time_zone`. Windows that follow it too were designed and dropped: `from` is both a page's
cursor and the range's start, so the next page would cut the first day of zones further east. Each zone's own days take a query for each.
