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

## A stream's first early times

A file's times get leeway if they bunch around the starts of rounds. A stream's first row cannot show that, and to hold it for the next could take a round, in which
it may become late. Two streams with the same first row can need different rounds for it, so no rule is always right. A stream now starts out as a logger's while all
its times are within a tenth of a round of a start. In a Python model of the rule, of 1,000 streams of 40 rows, these had a row in another round than the file's:

| round | a logger within 0.5 s: before | after | scattered times: before | after |
| --- | --- | --- | --- | --- |
| 10 s | 100% | 0 | 0.3% | 11.5% |
| 1 min | 50% | 0 | 3.7% | 11.3% |
| 1 h | 46% | 0 | 3.4% | 7.5% |

## What the bytes cannot decide

- `Czas letni` above a header is a remark on summer time, and `Hala 3` is a title. To stop at every line that is not understood would stop most exports. The words for
  zones now cover more languages, and a note names the assumption.
- A column of 37 under an unknown title is a code or a humidity. Usual codes stop the file, and a note lists the column.
- `"q": 0` is good in ioBroker and OPC UA, and bad in classic OPC. It counts only beside ioBroker's `ack` or `lc`.
- `"burner2_fault": true` may or may not be about the temperature beside it. It is logged.
- A row that lacks its last cell is cut short, or was written so. It stops a file in which such rows are rare.
