# A second try at the gaps between gateways

It concerns `split-drops-timed-readings.md`, and the queues that `merger-strands-a-queue.md` leaves unread.

**Tried.** A gateway that waits for sensors listens at QoS 0 under a throwaway client id, and keeps 64 MiB of messages in memory. A new spool also connects with each further predecessor's id.
Both add only timestamped readings to empty cells, after the gateway's own session has brought what it has. Nothing new is stored.

**Result.** With Mosquitto, a split lost 0 of 164 and 0 of 268 readings after restarts of 2 s and 15 s, where 12 and 64 had been lost. It lost none with a second broker down, or behind a backlog.
The three expected failures passed. The work was ready too late for a tester to attack it, and was tried with no other broker.

**Faults that it has.** A restart of the new gateway loses what it has overheard, and leaves a further queue unread with no word in the status. Sparkplug is left out, and a held value counts only in its own round.

**A trap.** With Mosquitto's `use_username_as_clientid`, a throwaway id is the running gateway's, and a session that ends with its connection would destroy that gateway's queue.
So a first connection must ask for a lasting session, and give up if it finds one.
