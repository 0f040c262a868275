# The log's files

## Append, or write over zeros

A sync after an append also commits the file's size. `sync_bench`, 500 batches, one run on a shared machine:

| batch | appended: p50, p99, in all | over zeros: p50, p99, in all with the zeros |
| --- | --- | --- |
| 200 B | 178 us, 379 us, 94 ms | 115 us, 238 us, 60 ms |
| 60 kB | 437 us, 596 us, 217 ms | 176 us, 337 us, 187 ms |
| 1 MB | 1,005 us, 1,499 us, 522 ms | 385 us, 529 us, 2,304 ms |

Zeros save 0.06 to 0.6 ms a commit, against a budget of 25 ms, and write every byte twice. The log appends. This disk
syncs unusually fast, so measure again on one that does not.

## A torn write or damage

A power loss can leave a later record of a batch whole and an earlier one not, so sound records after a bad one prove
nothing. Putting a sync mark into each record would make records differ between replicas. A separate `synced` file
costs one unsynced write a batch, and is a lower bound that is exact unless the power failed.

## Mend in place

Cutting the log at old damage would be safe under the restart rule. But it copies the whole history again, and three
replicas with damage in three different places would lose data that all of them together still hold. Records have the
same bytes everywhere, so a peer's copy is written over the bad one.

The first end-to-end test of this failed, because results came from a cache and nothing read the damaged entry. So
damage could have waited until the peers' copies were gone too. A slow background pass now looks for it.

Mangling files at random found one bug. When the tail was cut back into a finished segment, its marks were deleted,
and the next start cut the log at older damage that the marks had led past. Such a segment is now finished again at once.

## Figures

Opening a log of 2.2 million entries took 26 ms, and one of 1.2 GB 11 ms, since only the part after the newest
checkpoint is read. Reading one entry at random from the page cache took 10 to 29 us, and 79 us for 1 MB.
