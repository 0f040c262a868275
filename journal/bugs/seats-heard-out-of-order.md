# Seats that the log hears out of order

After a restore, journals report in any order. These faults all came from state that assumed the order in which seats were given. Each has a test in `tests/ledger`.

| seed | fault | rule now |
| --- | --- | --- |
| 117556 | A later journal's seat had ended. Taking a former id from its sender moved that id past the seat, and those rounds were booked as the sender's. The earlier journal's readings were refused as late. | Taking an id from a sender looks at that id alone. |
| none: found by reading | The same, once the later lease was forgotten after a day. An earlier journal that was away for longer lost its rounds. | An ended seat is remembered until its rounds are final. |
| 154421 | An empty seat 14-14 was taken for the end of another journal's open seat from 14, so a counted sensor was not expected. | Later seats are noted again after an empty one. |
| 186827 | A journal first spoke after the roll call, in the one segment that the backup knew. Rows were complete for 23 ms before its other segment spoke. | The roll call lasts 10 s past the last awaited report, if some segment is still silent. |
| 112981, 138860, 186846 | An ended seat forgot its `taken` rounds, so the next offer covered an early reading. | They are kept. This is probably also the early reading that was missing after two handovers. |
| 176029 | A primary that the backup lacked had lost its partner, and so could not report its seats. Only a waiting backup prolonged the roll call. | Any member that waits does. |
| 166805 | A retired seat whose end was never heard got a later seat's rounds. | It ends where that begins. |
| 122595 | An edit that was applied again began after the sensor's last seat, so the sensor went back to its former series in between. | The newest id stands in until the edit begins. |

117556, 154421 and 186827 pass on 5091236a with the first five rules. The longer roll call can shift a story, so the unit tests are the proof.

**A wrong guess.** 117556 looked like the forgotten lease, but only 2 s had passed. The guess was a second fault.

## Two more, from real processes

- A retired gateway that waited out one restore's roll call took that for touch with the collector. After a second restore it delivered at once, and took its successor's rounds.
  A history now counts only once the gateway's leases were compared in it.
- `grove retire` listened for 10 s, but decided on the last 3. A surviving copy that was cut off just then was retired with 240 acknowledged readings. The last copy is now remembered for the whole wait.
