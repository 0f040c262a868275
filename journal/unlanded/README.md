# Fixes that are not in the product

Delete each once it has landed or been given up.

| files | for | state |
| --- | --- | --- |
| `page.patch` | most faults of the page | Passed the browser and API tests. Not run with all simulators or the audit. |
| `restarted-sender.patch` | a false `saved` after a restart | Hangs `test_a_full_buffer_refuses_live_readings_and_loses_none`. |
| `edits-*` | six faults of edits, and three of senders | Scripts that edit the source, never compiled. |
| `collector-*` | a leader cut from the relays (`r`), a flipped bit in the index (`q`) | Scripts, never compiled. `Consensus::set_outdone` awaits the first. |
