# Switching the gateway to seats and a journal

## The problem

The [journal](journal-on-two-machines.md) and its seats were libraries. The real gateway still had bequests, estates, pedigrees, parking and
withdrawals, which 130 of 341 recorded bugs came from. [docs/dev/gateway.md](../docs/dev/gateway.md) has what replaced them. Options marked
"on paper" were never built or timed.

## Who says where a seat is

| option | result |
| --- | --- |
| A lease is granted by a Hello, as before, and seats are derived from it. | On paper. A restore forgets the grant, which is what pedigrees were for. |
| The journal declares its leases, with their seats, and declares them again after a restore. | Built. A restore, a failover and a restart are one path: report, hear what the log has, send the rest. |

The ledger keeps one track of rounds for each sensor id, and relays merge by it. Giving each lease its own would have changed the hot path. So the
track passes to the earliest lease that has rows left, and an ended lease sends its late readings as supplements.

## Held values

| option | result |
| --- | --- |
| Repeat in rows, and withdraw when a late value comes. | The old design. A restore needed a history of every amendment. |
| Previews in merged rows, and settled values in others. | On paper. It needs three channels through the relays. |
| Send the settled runs again at each seal. | On paper. Its traffic grows with the seals, not with the values. |
| Each sensor's runs are previews, which later ones overwrite, and the seal settles them. | Built. A replay is harmless, and blocks never subtract. |

The cost: a held sensor that reports in most rounds, but late or with gaps, travels unmerged.

## Smaller choices

- Nothing is parked. A sender waits 10 s and then retries, which it had to be able to do anyway.
- SIGUSR1 hands over even to a member that has just gone silent. Sealing instead would close rounds that the member could still fill.
- A pair goes on after 2 s without the collector, and a sole copy only if it was away for under 10 s.
- A retired primary at first exited, and left the rest to systemd. Tests of 0.7.0 showed that one which is run by hand must serve again, so it begins a new journal.
- `grove retire` at first refused when the standby had taken over. Scripts for 0.7.0 run it after every loss, so it now succeeds and gives up nothing.
- The status at first called a copy lost while the journal listed an absent host. Those are struck off after a minute, so the ledger now remembers the loss.
- While a restore waited for gateways, no open row was complete. The audit caught rows that lost that mark at an override, so the ledger keeps each series' mark from before.

## Wrong guesses

- I expected the code to shrink by a third, from 21,583 lines. The gateway, the ledger, rosters and seats have about 23,600. Replication and
  forwarding are new, and the inputs, which are much of it, did not change.
- A model that passes says little about the code around it. The simulator found over ten faults in its first hour, losses and double counts among them.
