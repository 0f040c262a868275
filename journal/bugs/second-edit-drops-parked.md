# A second edit dropped what a gateway kept between two leases

**Found by** a model that tested edits, and by one that tried pairs of edits against a gateway whose relay was away.

**How it showed.** Parked readings were `refused:late`, though they had come on time. A held value that had got 204 went to
`undelivered.csv`. A bad value did not end its sensor's hold.

**Causes and fixes.**

| cause | fix |
| --- | --- |
| One sensor whose earlier rounds could not be reopened closed those of every new id in the lease. | The grant gives that round for each sensor. |
| A sensor that one edit added and the next renumbered had no note, so it began at the second edit. | The grant says that no id of it was ever leased. The unused id's rows stay incomplete until a later one is leased. |
| A deferred value for a closed round was judged by a campus that had since taken `hold_s` away. | It is held until the first open round, for which it was acknowledged. |
| An heir kept a renumbered id only for its deferred readings, and not for a deferred end of its hold. | It keeps it for both. |

**Left.** Parked readings from before the second edit are still `refused:late` if that changes both their sensor's group and its
scale, or if the gateway has had no lease in their segment. They get no success. `test_known_issues_edits.py` shows both.

**Test.** The first three of `test_two_edits.py`, which failed before.
