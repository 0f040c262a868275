# Retirements that did too much or too little

Models found these, as testers. The tests are in `tests/e2e/test_retirement_of_pairs.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| After a change of leader, `grove retire` gave up a surviving copy that was down for the moment. | Only the leader that had heard it wait knew of it. | The leader logs a `Survivor` once a member has waited for 1 s. It stands until the journal's roster or leases move. Logging every doubt would have kept a restarted gateway waiting while the replicas' disks are full. |
| `--force` left a gateway alone long after it had lost its standby. | The loss of a copy passed for a takeover that the person did not know of, for ever. | That excuse lasts 15 s. Without `--force` it still lasts. |
| A retired gateway took nothing while one of its segments was out of reach. | It waited for that segment's verdicts. | Any answer to the host names the segments where the log takes nothing more. After 5 s of silence it lists their readings, of which some may have counted. |

A copy that no leader has heard looks like one that is lost. That case stays an assumption.
