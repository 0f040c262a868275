# A new address ended a gateway whose disk had no byte free

- **Found by** a model, by reading the code.
- **How it showed.** A gateway exited if its address or its list of hosts changed while another program had filled its disk.
- **Cause.** The file `host` was replaced by a new one, which needs a block.
- **Fix.** It and its twin are overwritten in place, one after the other. Each has a checksum, so a torn write leaves the other.
- **Test.** `test_a_gateway_changes_its_address_meanwhile`.
