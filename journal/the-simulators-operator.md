# The simulator's operator runs the real commands

## The problem

The gateway simulator had its own small copies of `grove restore` and `grove apply`, and they had drifted.

- It left out `is_of_restore`, which every real restore sets. Seeds 341295 and 9715856 lost a reading through that alone, and the README listed one as a bug of Grove's.
- It applied undone edits without `lost_round`, so no seed ever ran the path that a real restore usually takes.
- Its hosts threw away a journal when they joined another, so no seed ran a courier.
- It took a host for gone if that exited 3 s after a restore, even if the replicas were still down. Seed 393220 stalled on that.
- Its contract excused every success of a retired journal, even those that the log had saved. So it could not see a restore lose them.

## Options

| option | outcome |
| --- | --- |
| Add the missing flags to the copies. | It mends two seeds, and the copies drift again with the next flag. |
| Run the commands themselves. | They read folders and speak HTTP, and the simulator has neither. |
| Split each command into its decisions and its I/O. | Chosen. `ReplacedLogs` and `EditSequence` take what was read, and return what to write or send. `grove retire` was built so already. |

The simulator now replays each replica's disk for the note, as the command does. Before, it asked the running leader, so it never restored with no leader and a readable disk.

## What is excused

`Consent` excuses a success when the person's command is committed, and only if the log has not saved it. The contract finds the saved readings from each round's totals,
since all values differ. A restore excuses only what neither the backup nor a journal has.

A first version looked for a round's readings among those that the contract *demands*. That failed 1 seed in 50 wrongly: a retirement writes an older value's repeat into the round of
a reading that it gives up. It now looks among all that were sent.

Couriers finish in only 2 of 1,000 ordinary seeds. So seeds from 2,000,000,000 on always restore, retire and merge. They found the new bugs in [the page beside this](bugs/seeds-around-restores.md).

## Left as it is

A gateway that was retired and never came back is not awaited after a restore that has read all logs. It delivers if it reports within the roll call, and lists its readings otherwise.
Waiting for it would make every restore of an older backup ask again for a retirement that the person has made already, of a machine that is gone.
