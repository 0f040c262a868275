# Modbus and Sparkplug as inputs of the gateway

**Problem.** Meters and PLCs speak Modbus TCP or Sparkplug B, and each needed a bridge in front of Grove, with a second copy of the
point list. The options below were weighed on paper. The only measurements are those of `bench/gateway/devices.py`, in the docs.

## Where a register is kept

| option | why not |
| --- | --- |
| A file of the gateway's own | It is one more file to copy by hand after each edit. |
| New fields of the campus | The stored campus, the campus file, the merge of an import and the summary of an edit would each need them. |

**Chosen:** tags. They already travel from the point list to every gateway. The price is that a sensor's tags are now seldom
shared with another's, so the stored campus grows by the text of each polled sensor's tags.

## A dead device delays no other

This was the design of 0.3.0. [One request for each address](modbus-one-request.md) replaced it.

libmodbus blocks, so waiting means a thread.

| option | why not |
| --- | --- |
| A pool of threads | As many dead devices as threads stop the rest. |
| A thread and a connection for each host | Behind a serial gateway, one dead unit costs its neighbours a timeout in every cycle. |
| A connection for each unit id | Serial gateways take only a few connections. |

**Chosen:** a thread for each unit, and turns on one connection that expire after 0.3 s. 1,200 threads took 0.14 cores at a host each,
and 0.31 at 30 units a host, where every end of a turn wakes all that wait.

libmodbus 3.1.6 waits with `select()` and does not check that its descriptor is below 1,024. A campus's gateway has 500 links
before it polls anything. Writing our own client would have avoided that, at the cost of the library's years with odd devices.
Instead each host's thread takes a descriptor table of its own. Such a thread cannot write the spool, so one ordinary thread stores all
results, which also lets them share syncs.

## Sparkplug data whose birth is in doubt

An alias means nothing without its birth, and a unit is usually stated only there.

| option | why not |
| --- | --- |
| Drop the data and ask for a rebirth | It has been acknowledged. |
| Withhold the PUBACK until the birth | PUBACKs go in order, so one node would stop all, and at QoS 0 there is none. |
| Keep births, and trust them after a restart | Births are sent at QoS 0. One that was missed may have swapped two aliases. |
| Doubt every birth after a restart | A queue at QoS 1 would be read by a later birth than its own. |

**Chosen:** the spool keeps births and sequence numbers. Data in sequence is read at once, and other data waits in the spool while
sealing waits too. The first version waited 30 minutes for a first birth, and again for each later message. A broker that forbids the
gateway to publish would then have kept the whole campus provisional. Now a publisher is waited for once, for 5 minutes at most.

At first, waiting data got a PUBACK of success. That broke the first promise twice: a node that never sent a birth had it refused
five minutes later, and a handover left it in the old spool. Holding rounds until the birth would let one node keep the campus
provisional, and the birth could still put the value out of range. Refusing all doubted data would throw away a broker's whole queue
for one missed birth. So at QoS 1, aliases with no birth at all are refused on the spot, and other doubted data waits with a PUBACK of
failure, which brokers treat like success. A handover stays at the broker until nothing waits. Passing the data to the standby would
have needed a new message, and there may be no standby.

A will's timestamp is from the node's connection, and its arrival may be long after a queued rebirth. So a node's death is dated at
the newest time that the node itself has sent.

protozero reads the 20 or so fields that matter in place, with no generated code and no copy of the schema.
