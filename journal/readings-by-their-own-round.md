# Reading a value by its own round

A late value counts in the seat of its round, whose metric may be an earlier one. Inputs parse on their own threads, before the seat is known.

| option | why, or why not |
| --- | --- |
| Parse by the newest metric, and convert. | This was the bug: two roundings, the wrong default unit and the wrong range. |
| Give the table the round of each edit. | That round is chosen when the offer is adopted, and a batch may be parsed before that and admitted after. A broker's burst cannot be parsed again. |
| Keep the text, and parse at admission. | The unit also depends on names and other fields, so the whole message would be kept, and parsed under the lock. |
| Parse by each former metric, and choose at admission. | Taken. |

Retired ids stay in a campus for ever, so that alone would cost every later reading. Once the seats are known, the admission tells the table from when on no former
id matters. Only readings from before then are read several times.

Two cases have no seat that says how to read them:

- The old seat lasts until the next is adopted. A reading from after the gateway heard of the edit is surely in the new unit, so it is converted.
  An earlier one may be in either, so it stays with its sender until the offer has come.
- A held value whose own seat is closed would count in later rounds. If the sensor's unit has changed, it is refused as late, and ends the hold.
