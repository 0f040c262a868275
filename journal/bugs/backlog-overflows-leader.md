# A backlog overflowed the leader's queue

**Found by** a model that tested the relays.

**How it showed.** Twelve sites sent four minutes of readings with 64 bands, and the campus was reset 22 to 24 times in 45 s.

**Cause.** Credit counted rounds. Each link brought a whole window, whatever a record weighed.

**Fix.** A node's links share 128 MiB of partials without an ack, and the window weighs a relay's segments in bytes. A window small enough for all
links at once would have slowed campuses whose rounds merge well. A signal to pause would come too late, since a link's bytes in flight can grow a
hundredfold when decoded. **Cost:** a fast link to a node with very many links has only an equal share in flight, and a relay's last limit on memory
is 256 MiB higher.

**Test.** `RelayTest.SendsAParentOfManyLinksOnlyItsShareUntilItAcks`, `Allowance.WeighsBands`
