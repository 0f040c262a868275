# Tests that fail by chance

Two runs of CI failed three different tests out of 3,100. All three had passed on the busy machine where they were written.

## Finding them

The machine had 32 cores and a load of 80 to 400 throughout.

| method | result |
| --- | --- |
| Repeat the known Sparkplug race under load. | 0 of 10 failed, against 8 of 12 when idle. |
| The same at `nice -10`. | 0 of 8. Autogroups are on, so a nice value counts only within a session. |
| The same under `taskset -c 26-31 chrt -r 1`. | 5 of 8. It also reproduced the merger's race at the first try. It suits only tests that mostly wait. |
| Pause for up to 0.3 s before a quarter of a test's lines, by `sys.settrace`. | 3 of 918 failed, for two causes. One was a product bug. |
| The whole suite under load. | One to three new races in each run of 1,950 tests. |
| More audits side by side. | Only missed deadlines, at loads over 170. They showed nothing. |

## Causes

| cause | remedy |
| --- | --- |
| A lab chose its ports at each start, and moved if another lab had held or had taken them. | Tests reserve a block and pass `--first-port`. A gateway follows a lab that has moved. |
| The keeper kept a restarted gateway's former sensors, and made the gateway that now had them its backup. | A primary reports whenever its sensors differ from those of its last question. 90 of 90 swaps pass with pauses, where 2 of 3 had failed. |
| If a round ended between a held value and an early one, the early one replaced a planned repeat, and a move left the rounds before it with the giver. 7 of 60 runs failed. | The planned repeat is taken back first, and the test always lets a round end. A first try through `retell` did nothing, since that skips a report's own round. |
| A gateway serves from its first lease on, and tests took that for all leases. | `Gateway.fully_ready()`. A merger needs the number of sensors too: 3 of 30 failed without. |
| A successor prints a verdict again unless a later write has committed it. | `Gateway.tally()` can leave out inherited rounds. |
| A test's last reading preceded a queue's mark or a seat's first round, or its fault preceded the gateway's own writes. | The test waits. |

A lab could have preferred the ports that it had. That was rejected, unbuilt: another lab can still take them while it is down,
and a copy of the directory would take them too, and then answer the original's commands with the same keys.

## The tail of CI

The gateway's unit tests took 330 s under ThreadSanitizer. `strace` shows that they start no thread, so splitting them would
only have spread useless work. The hosts' tests, which forward requests between threads, run there instead, in 20 s.
