# A node remembers where a name led, and tries every address

**The problem.** With names for addresses, a failure of the name server and a 5 s blip of the network stopped a whole campus until names
resolved again, although no process had restarted. A name whose first address was dead did the same. Each dial looked the name up afresh,
and used only the first address. The log said "timed out", and named no address.

| option | verdict |
| --- | --- |
| Look a name up only once. | A machine that moves would never be found again. |
| Use the remembered address at once, and the lookup's answer at the next dial. | After each move, one dial would wait 1.5 s on the old address. |
| Try all addresses within one dial. | Callers give up on a dial by timers of their own, so a dead first address could use up every dial. |
| Each dial looks the name up, and takes one address. A dial that ends unproved, for any reason, sends that address to the back. | Chosen. All callers already dial again. |

A dial that has a remembered address waits 250 ms for the name server, and one that has none waits 1.5 s. An answer that comes later
serves the next dial. It used to be thrown away, so a name server that always took over 1.5 s was as bad as none.
An outdated address is harmless, since a peer is known by its key.

**What is left.** The memory is not stored, so a node that starts needs a lookup. Calls to the API try all addresses, but remember none.

**Tests.** `KnownAddressesTest` plays the name server. `TransportTest.AFailedDialByNameSaysWhichAddressWasTried` checks the log.
