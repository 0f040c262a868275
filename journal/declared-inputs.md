# Declared inputs, and one frozen vocabulary

The rule for units and the reach of a status have since changed: see [one rule](one-rule-for-units.md).

## The problem

0.3.0 had two lists of words, one in `grove send` and one in the gateway, and each audit had added to one of them. They disagreed:
`age_s` made a value stale only in the gateway, `Eng Units` was a unit only in files, and an unknown status stopped a file but
counted in a message. Of ten small inputs in the shapes of real devices, each was read wrongly or not at all, most with exit 0.
A point had no way to say what it sends, so each new device asked for another guess.

## What was chosen

**A sensor entry declares `unit`, `scale` and `offset`.** `MeasurementParser` applies them as one exact fraction with the unit's
conversion, and rounds once. Every door ends there, so no input has arithmetic of its own.

| question | options | choice |
| --- | --- | --- |
| A message states another unit than the declared one. | Convert by the message; trust the declaration; refuse. | Refuse. The offset is in the declared unit, so a device that was switched to °C cannot be corrected by either. |
| A message states an unknown unit, such as BACnet's 64. | A table of codes; refuse. | Refuse, unless the sensor declares its unit. Several standards number their units, and the message does not say which. |
| Error codes and calibration. | Compare the result; compare what is sent; both. | The result alone lets an offset of -0.5 turn the code 85 into 84.5. What is sent alone refuses 8.5 °C sent as 85 tenths. So the result always counts, and what is sent counts if the code is out of range or the entry only corrects (its own unit, a scale between 0.5 and 2). |
| The stored form. | Always format 3; only when used. | Only when used. Programs of 0.3.0 then keep working until a declaration exists, which they would not apply, and stop there. |

**One table of keys** (`vocabulary.cpp`), one judge of statuses and one rule for units in names. The table is the union of the two,
with the time, age and quantity words that the samples lacked. It is frozen because a new word changes how a working input is read.
What takes the place of new words is that the gateway names each unused field with its mapping, and `grove send` lists unused columns.

Unknown statuses are refused, `"status": 0` too: 0 is good in OPC UA and bad in classic OPC. `state` stays lenient, since every smart
plug sends `"state": "ON"`. A status that the campus lists as a sensor is a reading.

A file's column that makes two quantities is found by its title, or else by the data: two rows of one sensor and one time whose
words differ there. Numbers are not compared, because a row's id differs between true duplicates too.

## Inputs that took more than linear time

A line of 1.8 MB took over 40 s, and now takes 0.04 s with a long name and 0.7 s with a long unit (a busy machine; hints only).
The kind is a long part that is read again for each of many short ones. Reading every parser for it found:

- a device's name, copied for each field; a unit, status, date or key, judged for each reading;
- the search for another number, and for `linkquality`, over all fields for each field;
- tags that end in `\\\\`, each of which was scanned to the end of the line; a key of many `.value`;
- 1,000 annotations against one field repeated 300,000 times; nested named lists, whose paths were joined again at each level;
- in files, a status column for each of many sensors (cubic), a long title, and the lines above the header for each column.

What is left is linear with a large factor: a message's distinct sensors times its annotations, which are at most 1,000 an object.

## Refusals in the status

A gateway could post them to the API, but it need have no path to the collector besides the overlay, and has only the reading token.
The log would keep them for ever, and they are worth nothing after ten minutes. So they go as one small message up the control tree,
and the leader passes them on in its bulletin. A gateway with nothing to report sends nothing.
