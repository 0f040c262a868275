# A host that had to begin another journal exited on a full disk

- **Found by** a model, by reading the code.
- **Cause.** The label of the former copy and the new journal's files need blocks.
- **Fix.** The host keeps its former copy open until 1 MiB is free, as it does for a list that lacks room, and logs that. A first `committed` mark that finds no block is left out, since it may lag.
- **Test.** `test_a_retired_gateway_waits_for_room_to_begin_anew`.
