# A retired gateway unpacked its whole spool

**Found by** a model that reviewed the gateway.

**How it showed.** With 10 million readings, its memory went from 83 to 772 MB.

**Cause.** It listed every reading, and then built all of `undelivered.csv` as one string.

**Fix.** The rows stay packed, and the file is written a block at a time, under another name until it is synced. The script now shows 86 to 91 MB.

**Test.** `test_a_retired_gateway_does_not_unpack_its_spool_at_once`
