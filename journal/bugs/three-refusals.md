# Three refusals of senders that had done nothing wrong

None lost an acknowledged reading, and each told its sender the truth. One is mended. The other two have no fix, and are now limits of their pages.

## `grove send -` after an edit of bands: mended

The edit gives the sensors new ids, and the collector ends the old lease. The stream then refused every row of that segment until somebody restarted it.

| option | verdict |
| --- | --- |
| End the stream with an error, as at an edit of `hold_s`. | It stops the other segments too, and the rows in the pipe are lost. |
| Open a second client for the new campus. | Each client has its own event loop, so the stream would have to poll several, or first drain all lanes, which one cut segment would prevent. |
| Let the client take the new campus, and find sensors by name. | A lane that is split later would then send steps of the old resolution under an id with the new one: a wrong value. |
| Keep the stream's own ids, and map each to its successor only if the steps mean the same. | Chosen. Lanes are opened by id, so a sensor without such a successor keeps its old id and is refused as before. |

A lane of a stream now keeps its rows until they have verdicts. They were in its queue anyway, so that costs no copy. When the collector refuses its ids, it holds those verdicts back, and new lanes send the rows again.
A sensor whose resolution has changed is still refused, since the rows that are already parsed have lost their digits. But it no longer takes its segment's other sensors with it.

**Wrong guesses.** I expected `retired` to be the only sign. An id that never had a lease is `not_allowed`, as is the successor when a second edit comes first. And I let `not_allowed` wait for nothing,
to keep a wrong key's refusal prompt. A test with two edits in a row then failed at its second run, because the collector has an edit before the directory does. Both now wait 5 s.

`test_stream_through_edits.py` has the cases. Its first was the expected failure.

## A retry after a newer write: no fix

After a 503, a writer sends a newer reading of the same sensor. Either it has dropped the refused write, as `curl` in a loop does, or it will retry, as InfluxDB's JavaScript client does.
Up to the retry, the gateway sees the same requests from both. So it must hold the whole campus's finality for 3 minutes in both cases, or in neither. Rounds become final in order, so it cannot wait for the one cell.

With the default lateness of 300 s it waits in both, which is the safe side. Only an operator who has asked for finality within less than 3 minutes gets the refusal, and to wait anyway would overrule that at every failover.
The writer gets 400 with `refused:late`, and no final round changes. A test now demands that.

## An upload that ended before the others: no fix

A building's upload ends at round 90, the others' at 100, and all say goodbye. Whether the first will ever bring rounds 91 to 100 depends on an upload that may come tomorrow or never.
To wait for it leaves the last rounds of every one-off load provisional for good, and lets a building that has closed stop all finality. `grace_s` is the operator's word on how long to wait, and Grove waits that long.
It has acknowledged nothing of those rounds, their results show the sensors as missing, and the late rows are refused by name. A test now demands that the final rows stay as they were.
