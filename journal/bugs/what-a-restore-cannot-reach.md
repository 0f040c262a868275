# Two copies that a restore does not reach

Models found both. They are open, and each fix that was worked out needs something new to be stored. None was built.

## A journal that 0.8.0 put aside

A courier delivers a `former-journal` folder under the id in its label. 0.8.0 wrote no label, overwrote the file `host`, and kept the id nowhere in the copy.

| option | why not |
| --- | --- |
| Make up an id. | If the courier reports first, the ledger has the leases under that id, and retires the true journal as a forger when its other copy comes. |
| Let the leader find the id by a lease's token. | It knows a token only if the backup has that lease. And with no label to note the history, each start would send the whole copy again and list its refusals anew. |
| List the whole copy in `undelivered.csv`. | Nearly all of it counts already, and a list counts nothing. |

It takes a backup from before the upgrade. `test_a_journal_that_0_8_0_put_aside_is_sent_again` is expected to fail.

## A refusal that only the primary lists

The primary hears that a restored collector refuses readings, writes them to its file, and then commits that they are answered. A standby only stores records.
It reads them when it takes over or leaves a retired journal, and they do not say which readings were refused.

| option | why not |
| --- | --- |
| Note the refused readings in the journal, as a retirement does. | That note names a lease's whole cargo, and a refusal hits single rounds of single sensors. |
| Send the list to the standby beside the journal. | A standby that is away would miss it, unless the primary stored whom it still owes. |

`test_both_hosts_list_what_a_restored_collector_refuses` is expected to fail.

A later restore may take readings that were listed, since the journal still has them. That breaks no promise, by a reading of the code: the ledger takes one reading
of a sensor in a round, so if the list has been sent meanwhile, either that or the journal's is refused.
