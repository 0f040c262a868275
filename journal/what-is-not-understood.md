# What is not understood, and what cannot be

## The problem

After [one rule for units](one-rule-for-units.md) and [copies and doubts](copies-and-doubts.md), the README still had seven wrong answers among the inputs, and those fixes
had begun to refuse three kinds of ordinary input. Each is now refused by name, counted, or argued below to be undecidable. The test inputs are model-written, and those in the
shapes of SunSpec, Redfish and ESPHome are from memory.

## Unknown words

A list of bad words fails silently, and a list of good ones fails aloud. Files already stopped at an unknown word under `state`. Messages and lines now refuse it too, and so all
three do under `comment` and `remark`. That deleted the gateway's two exceptions. The cost is that `"state": "rinsing"` and `state=Texas` need a mapping's `modes`.

`note` was among those keys at first. But it is the usual name of a text field in line protocol, where two existing tests had it beside good values. It now stops only a file, which loses nothing.

| a line above the header asks for `--time-zone` if it | existing tests that then fail | still passed over |
| --- | --- | --- |
| is there at all. This would delete the words for zones. | 29, of which 13 are good files | nothing |
| has no known English word. This needed 14 more words. | 2: `Height: 2 m` and `House, January` | `Export Kesäaika` |
| has a letter that English lacks. Chosen. | 0 | `Talviaika`, `Yaz saati` |

The lists were to shrink, and did not: three words went, and fifteen came.

## Factors

Applying `W_SF` was not built. A bridge may send the register or the scaled value beside the same factor, and whoever followed the manual has already declared a `scale`.
Letting any declared scale settle it, as for `temp_x10`, is wrong too, since an inverter may change its factor from one message to the next. So the two must agree in each message.
A device whose factor varies counts only while it uses the declared one.

## A stream's early rows

Refusing a row in doubt lost a good reading in up to half of all live loggers' streams, and in all with rounds of 10 s and an odd first row. But the round of a row's own time is never false. The leeway is there only so that two rows do not share a round.
So a row in doubt stays, unless the row before has taken its round. Since doubt no longer costs a reading, it lasts until 20 times are scattered, in place of 2.

Of 2,000 streams of 40 rows, for each of four lengths of round (`inputs_test --gtest_filter='EarlyRows.*'`):

| times | refuse a row as `bad_time`, before | now | put two rows in a round | differ from a file |
| --- | --- | --- | --- | --- |
| a logger's history | 0 | 0 | 0 | 0 |
| a live logger's | 0 to 100% | 0 | 0 | about half, in the early rows with which they begin |
| scattered history | 0 | 0 | 5 to 9 | 5 to 9 |
| scattered and live | 0.05 to 21% | 0 | 1 to 5 | 5 to 10 |

## HAProxy

HAProxy resets an idle connection after some seconds, just as a writer does that gives up without reading. A real HAProxy 2.6, whose socket the gateway could not look into, had 3 of 4 equal values refused.

| option | outcome |
| --- | --- |
| Take every late reset for harmless | Not built. A remote writer's retry would count twice. |
| Half-close an idle connection | Not built. A client that has been told `keep-alive` fails at its next write. |
| Answer `Connection: close` | Chosen. Whoever reads that hangs up at once, so no reset comes late. 0 of 4 are refused, and an unread answer is still doubted. |

It costs a remote writer one connection for each untimed request. That was not timed.

## RabbitMQ's backlog at a move

This had only been inferred. With a real RabbitMQ, five readings were counted by one gateway, among 10,000 other messages, and their sensor moved to a gateway that was paused or stopped.
In four runs, 3, 3, 5 and 5 counted twice. RabbitMQ answers pings ahead of its queue, and stamps subscription ids as it sends, so the mark overtook the backlog. In two runs with the fix, none did.

| option | against it |
| --- | --- |
| Publish a marker through the queue | It is exact, but needs a right to publish, and some brokers hang up on a client that lacks it. |
| Wait until the queue runs dry | A busy one never does, and the sensor would be refused for ever. |
| Wait for that, or a fixed time | A long outage's backlog outlasts any. |
| Wait for that, or until the backlog must have been read at ten times its pace | Chosen. The progress is stored, so a second restart does not forget it. Only a model broker has run the busy case. |

## What stays undecidable

| taken for true | the other history with the same bytes | why not refuse both |
| --- | --- | --- |
| No device died during a restart. | It died again, with a retained will at QoS 0 that the broker did not queue. | Every restart would end the hold of each device that has ever died. The doubt is now bounded: the hold ends 20 s into an absence, where it lasted for `hold_s`. |
| `Talviaika` above a header is a title, as `Tapiola` is. | It is Finnish for winter time. | Every English title would stop a file. A note names the zone in use. |
| Text under an unknown key of a message is a label. | `"bemerkung": "Fühler defekt"` | Most messages have such a field. The log names it. |
| A stream's times go on as they began. | After 20 scattered ones they turn punctual, and a file would move an early one. | The row is in the round of its own time. |
| A row of `--aliases` is another site's. | It is misspelt. | A shared file would stop each gateway, which has no other site's names. A reading under that name decides it: it gets no success, and the cause has the spelling. |

Two good payloads stay refused, by name. Fronius's `"StatusCode": 7` is a code that Grove does not know, and `"subscription": {"status": "expired"}` has the shape of
`"validation": {"status": "invalid"}`. Only a word for each would tell them apart, and a mapping's `ignore` is that word.
