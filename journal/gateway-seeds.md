# What the gateway simulator's failing seeds were

About one seed in 1,100 failed. Each was traced from its story. Few shared a cause, so the rate fell slowly: after the first ten fixes, 10 of the next 9,300 seeds still failed.

| fault | cause | fix |
| --- | --- | --- |
| A retirement hit the running successor. | The command named sensors, and the ledger chose the journals as it applied it. A second copy of the command chose again. | It names the journals. |
| A lost gateway could not be retired during a merge. | "All of a lease's sensors or none" looked at the successor's lease too. | It looks only at the journals that are meant. |
| The ledger retired a running gateway after a restore. | A sensor of an edit that was applied again was offered to a second journal, and the seats overlapped. | See below. |
| A host with an empty disk overwrote the only copy. | It had been told a journal's id just before a restore that forgot the journal, and so began it again. | A journal of a lost history is never begun, only found. |
| A host stopped with "its journal lacks records". | Hosts of two journals exchanged rosters, since a host is listed for its next journal before it knows that. | A status names its journal. |
| The same. | A host came back, with an empty copy, to a journal that it had left. | A journal that all members have left gets no offers and no hosts. |
| A member waited for ever. | The last primary exited while its request for a second member was on its way. | Its goodbye asks for a new roster, which defeats that request. |
| The same. | A restore undid the news that its partner had gone to another journal. | A host that is a member elsewhere is struck off. |
| An old value was held past a newer one. | A handover stopped the hold as a death does, and a late value then passed for a device whose clock had gone back. | A stop is no death. |

## Which sensors may be offered after a restore

A gateway that has yet to report may have had any sensor of the lost history. The first rule let a journal have a sensor that it had come to want after its first report.
That was wrong: a journal that learns late of an old edit looks just the same.

| rule | result |
| --- | --- |
| Offer nothing new until all have reported. | Sound, but a site that is away for a week stops all new sensors. Not built. |
| Hold back the first edit, and all edits of the roll call. | Built. Three tests failed, rightly: a new sensor waited 30 s. |
| `grove apply` says how many ids its directory knew. | Chosen. It is exact unless the directory is an old one, which the manual already rules out. |

## Gateways that the backup lacks

They had 30 s. Now the campus file's gateways are awaited with no timer. Waiting for every segment that nobody has spoken for would cover unnamed gateways too,
but would hold each restore of a campus with one unwired floor until a person retired it.

Complete rows still wait for all gateways after a restore. Releasing the series whose leases are unchanged since the backup was considered, and not built:
an undone edit may have given such a series a sensor at the site that is away, and a complete row would then change.

## Handing over to a member that is away

Going on alone in its place would be simpler, but loses the open rounds when the standby is merely restarting. So the keeper remembers who gave the journal away until the other has led, and `grove retire` goes back to that copy.

## Hosts that are gone

A restarted member needed the word of every listed host, and a restore lists hosts that left long ago. Taking the running partner's word is unsound: that may be a dropped member, and the restarted disk an old one.
It now needs the hosts on its own disk, as it does without an uplink, and any current member strikes off a spare that has been away for 60 s.

## A retirement that a restore undoes

The audit of real processes found this one. A retired gateway's host was back when the collector was restored. Its successor reported first and had to wait, since the other might have ended its seats.
The retired one then reported, and filled 190 rounds in the second before the successor asked again. Over 5,000 acknowledged readings went to `undelivered.csv`.
Now an open seat delivers nothing while another journal of its segment has a lease that waits. With only that, the audit still failed 3 runs in 12. The retired host also served and acknowledged
for some seconds, which the new rule that strikes off a departed partner had made possible. So hosts now remember the retirements in their segments, and remind a restored log. They keep that in memory only.
Then 2 runs in 16 failed: a journal that the backup lacked heard of the restore at once, but introduced itself only with its next routine report, up to 10 s later. It now does so at once.
