# The readings behind bytes that every copy had lost went unlisted

- **Found by** a model, as a tester.
- **Showed as** half of 60 acknowledged readings in neither the results nor `undelivered.csv`, after one bit was flipped in both copies and `grove retire` was run.
- **Cause.** A copy ends at its damage. A retirement resets the committed position, so the rest passed for a whole journal, and nothing read `damaged-N`.
- **Fix.** Before a copy that is cut short accepts such a roster, or is put aside, its host reads the sound records in `damaged-N`. It lists their rows, additions and held values,
  but for those that later records show as answered. The status then names the gateway. An only host does the same once it is retired, where it had to be given an empty folder.
- **Also.** The trial of whether an only copy can begin past its damage shared the damaged file by a hard link, and so cut off all behind the damage, in `damaged-N` too. It now takes a copy.
- **Why not deliver them.** The lost record may have ended a seat, sealed rounds or numbered additions, so no fold past it is sure to count each cell once. `grove send` takes the list, and the collector judges each row.
- **Left.** The readings in the lost record, which no machine has, and those of a lease whose terms were only there. The status says that there may be such.
- **Test.** `test_lost_journal_bytes.py`.

**Left.** Another model found held values from before the damage listed twice: 83 to 90 rows for 60 readings. By reading, both the holds and the cargo behind the damage have them.
No fix was tried. `test_a_held_value_from_before_lost_bytes_is_listed_once` is expected to fail.
