# One rule for units, and how far a status reaches

## The problem

Thirteen small inputs in the shapes of real products were misread or refused by 0.7.0. In three, 68 °F was saved as 68 °C. The causes were of three kinds:

- Files and the gateway each had an order of sources for a unit, and took the first. A second statement that disagreed was never seen.
- The gateway looked beside a value only into five named objects, and read each element of an array as a message of its own.
- A unit that the table lacked, or that had three words, was no unit at all.

## Options

| option | result |
| --- | --- |
| Add `facets` and `properties` to the five names. | Not built. It fixes two inputs, and the next maker has another word. |
| Refuse at any unit or bad word anywhere in the message. | Not built. Every Shelly sends `"cloud": {"connected": false}` or `"update": {"status": "unknown"}`. |
| An object with no value describes the one around it, and its key is a subject like a word before a key. | Chosen. It needs no list to be safe: an unknown object refuses, and lists only let more through. |

`UnitEvidence` takes claims with distances and rules on them. It replaced `stated_unit`, `checked_against_fields` and `annotated_unit` in the gateway, and
`check_unit`, `infer_unit` and `unit_in_other_cells` in `grove send`. Finding which column or field is about which value is still done per format, since a
header has a left and a right, and JSON has depth. The lists of words grew.

`tests/inputs` sends one set of fields through all three inputs. All of its first 17 tests fail on 0.7.0. The inputs are model-written. The forms of ioBroker,
Telegraf's OPC UA input, Haystack, Shelly and Tasmota were compared with public samples, and the others are from memory.

## Wrong guesses

- **A name that disagrees should always refuse.** A logger's `WS_mph_Avg` over a row of units that says `meters/second` worked in 0.7.0. So a file's sensor name
  is one step further away than its title.
- **A bad status under an unknown object need only be logged.** A second set of 97 probes showed `validation.status` and `object.outOfService` counting. It now
  refuses, unless the object has numbers or is a usual part.
- **Any text that is a unit can be used.** `"site": "KW"` made 2 W into 2,000. Short words in one case are no longer used.
- **Every phrase of up to five words can be looked up.** That made 50,000 long names take 1.9 s in place of 0.47 s. Long phrases now need `per`, `of` or a prefix.

## Cost

Instructions for each message, by callgrind, since the machine was too busy for times:

| form | 0.7.0 | the rule alone | with keys remembered |
| --- | --- | --- | --- |
| six forms of line | 557 to 8,227 | within 0.2% | within 0.2% |
| a plain value | 1,648 | 1,647 | 1,647 |
| a value and a time | 8,754 | 8,823 | 8,425 |
| Tasmota's | 14,790 | 15,994 | 14,452 |
| a name and a nested status | 13,962 | 17,649 | 15,326 |
| an array of one message | 5,689 | 6,706 | 6,462 |

## A second test, from outside

93 new model-written inputs were made before reading the code. Those of rtl_433, Dragino, the US weather service, Metasys and Zigbee2MQTT follow public samples.
Some aim at gaps that were already known. 0.7.0 got 36 wrong, and the rule above 19: 15 wrong values counted, and 4 good ones were refused, 2 of them newly. Now 3 are wrong:

- Redfish's `"State": "Absent"` counts. A presence sensor says the same of an empty room.
- Fronius's `"StatusCode": 7` refuses, as in 0.7.0, and `"subscription": {"status": "expired"}` refuses, unlike in 0.7.0. Both name the field.

| gap | what closed it | what was not built |
| --- | --- | --- |
| `unit:F`, `wmoUnit:degC`, `unitEnumSet.degF` | The table's lookup drops a label, so every input gains. | Splitting tags into fields: `"log": ["error: disk full"]` would refuse. |
| Home Assistant's rare units | Its measurement is a unit unless it looks like a name. | Listing them: `st`, `cal`, `d` and `ha` would be found in ordinary names. |
| `temp_x10` | It is in doubt until a scale or a unit is declared. | Dividing: the name does not say which way the factor goes. |
| a unit beside a copy of the value | A copy is no value of its own. | Taking any equal number for a copy: a power of 0 equals a limit of 0. |
| Zigbee2MQTT's `voltage` | Over 600 it is in mV. | Going by a `battery` field, which a message may lack. |
| a bad word under any key | The whole text must be about a flaw, and the key no label. | Any bad word: `"trend": "down"` and the German `"room": "Bad"` are good input. |

48 further inputs aimed at these fixes, and 25 were wrong at first. The first rule for remarks refused `"comfort": "bad"` and passed `"tags": ["unavailable"]`. Four good ones are
still refused by name, and three count beside a numeric factor (`scale`, `scaler`, `W_SF`). The aim was fewer heuristics, and it was missed: the lists of words grew again.

## A stream's first early times

A file's times get leeway if they bunch around the starts of rounds. A stream's first row cannot show that, and to hold it for the next could take a round, in which
it may become late. Two streams with the same first row can need different rounds for it, so no rule is always right. The first try let a stream start out as a logger's while all
its times were within a tenth of a round of a start. In a Python model of the rule, of 1,000 streams of 40 rows, these had a row in another round than the file's:

| round | a logger within 0.5 s: before | after | scattered times: before | after |
| --- | --- | --- | --- | --- |
| 10 s | 100% | 0 | 0.3% | 11.5% |
| 1 min | 50% | 0 | 3.7% | 11.3% |
| 1 h | 46% | 0 | 3.4% | 7.5% |

That only moved the error. These rules would make streams and files agree always. Only the last was built:

| rule | cost |
| --- | --- |
| One leeway for all times, or none. | From 5% to 25% of scattered times leave their round, or a logger's rows collide. |
| Files too go by the times so far. | A logger's file loses its first early rows as duplicates, which load in 0.7.0. |
| Both go by the first proof after a time. | Proof of scatter takes several rows, so many more live streams lose one. |
| The user gives `--leeway`. | It is no default. |

By default, files keep their rule. A stream's early row now waits while the times look like a logger's without proof, and is refused after at most 30 s. Of 2,000 streams of
40 rows, one a round, through the real classes (`inputs_test --gtest_filter='EarlyRows.*'`):

| round | loggers that differ | scattered that differ | live ones that refuse a row: loggers | with an odd first row | scattered |
| --- | --- | --- | --- | --- | --- |
| 1 s | 0 | 0.35% | 0 | 0 | 0.05% |
| 10 s | 0 | 0.45% | 9% | 100% | 21% |
| 1 min | 0 | 0.5% | 50% | 74% | 16% |
| 1 h | 0 | 0.4% | 50% | 50% | 11% |

Streams of history refuse none. Proof from all times but one cut the refusals with an odd first row from 78% to 0 at 1 s, and from 94% to 50% at 1 h. It raised the
differences to 1.05%, until the three tests shared one bound. Every difference gets a note, and it remains a known issue. These figures are for a campus with an `origin`.
Without one, early times stay in their own round until some time has come just after a start, as in 0.7.0.

## What more words could decide

[A later entry](what-is-not-understood.md) changes the rules for remarks, states, factors and early rows.

`Czas letni` above a header is a remark on summer time, and `Hala 3` is a title. To stop at every line that is not understood would stop most exports. The words for
zones now cover more languages, and the rest is a known issue.

## What the bytes cannot decide

- `"scale": 0.1` beside a value may or may not have been applied, and Z-Wave's `"scale": 1` is a unit's code. It is logged.
- A column of 37 under an unknown title is a code or a humidity. Usual codes stop the file, and a note lists the column.
- `"q": 0` is good in ioBroker and OPC UA, and bad in classic OPC. It counts only beside ioBroker's `ack` or `lc`.
- `"burner2_fault": true` may or may not be about the temperature beside it. It is logged.
- A row that lacks its last cell is cut short, or was written so. It stops a file in which such rows are rare.
