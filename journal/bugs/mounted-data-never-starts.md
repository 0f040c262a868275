# A first install never started replicas whose data directories were mount points

**Found by** a model that tested the operator's tools.

**How it showed.** Each replica had an empty `data/` before its first install. All stayed `recovering in term 0`, until `grove bootstrap`.

**Cause.** The install took any `data/` for a sign that the replica had run there, and left the founder's mark out.

**Fix.** It now goes by the replica's settings, or by files in `data/`.

**Test.** `test_a_machine_with_a_relay_and_its_gateway_is_replaced` begins with such a directory.
