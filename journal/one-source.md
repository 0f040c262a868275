# One source for both clients, and where their time goes

## The problem

The [first Python client](python-client.md) repeated the protocol, the campus decoder and the rounding of values. The simulator never
ran it, and it had drifted: it knew no binding lease, and stopped reading `campus.numbered` as soon as that gained a field. It sent 24
to 30 rounds/s of 24,000 sensors, below the campus's own 40.

## Choices

Only the first option of each row was built. The others were ruled out on paper.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| binding | pybind11 | ctypes over a C interface | ctypes gives one library for every Python, but a list with one `None` would be converted in Python, value by value. The price is that pip now needs a compiler. |
| handing over a round | a queue to a C++ thread | a call that waits for the thread | Each turn of the loop visits every segment. With a call for each round, each round would pay for a turn. |
| the buffer's limit | in the sender | the feed's own | `send_at` promises its refusal at once, before the thread has seen the round. |
| asking for a binding lease in C++ | an argument | a field of `FeedOptions` | The field was on the main branch first. Programs linked to 0.2.0 pass the shorter struct, so they would have asked by chance. |
| reading columns | `format=packed` | decoding `/v1/sums` | That stream has no filters, windows, provisional rows or expected counts, and needs the campus. |

## Old sources

0.2.0's Python client failed at once against the new nodes, on the format number of `campus.numbered`, although the wire still served it.
Sources are now given format 1 whenever it holds the whole campus. The check is a round trip through format 1, so a field added later
cannot be lost by an oversight. That client then passed 19 of its own 20 tests. The twentieth, the return to the home relay, failed
for the new client too: after local repair nothing told a source that its home had changed. That was mended in the relay.

## Roofline

| path | target | time for one | what it must do |
| --- | --- | --- | --- |
| C++ | 100 million readings/s | 10 ns, or 480 ns for a segment of 48 | Read 8 bytes, check, code and encrypt. That is only 0.8 GB/s, so the cost is in visiting 500 segments' memory each round. The links allow 125 million at the bound. |
| Python, sending | 400 rounds/s | 104 ns a reading | One multiplication. Printing a double and parsing that text is too slow: 0.2.0's `add` took 130 ns for each. |
| Python, reading | 2 million rows/s | 500 ns a row | The replica took 285 ns of processor time for a packed row, a fifth of it for the statistics. The client copies 86 bytes twice. |

## Measured

All on a 32-core machine that other work kept at a load average of 60 to 140, with the whole lab beside the client. So rates by the
clock are low and vary much, and rates by processor time say more. "Before" is 0.2.0's client against the new nodes.

| `client_bench`, kestrel, million readings/s | by the clock | by processor time |
| --- | --- | --- |
| before, a verdict for each | 40, 41 | 47, 52 |
| before, `add` of doubles | 7.6, 6.8 | 7.8, 7.4 |
| a verdict for each | 58, 56 | 69, 72 |
| verdicts by the round | 68, 58 | 114, 111 |
| `add` of doubles | 35, 30 | 46, 43 |

The first version with verdicts by the round gave 63 by processor time, on kestrel-floors. The guess had been that the callbacks were
the cost, but the profile showed first touches of memory: each segment's list of awaited rounds and its sensors' limits. Both are now
runs. Rows were coded anew in the same hour, and the two changes were not measured apart. Prefetching the next segment's values gave 123
against 113, while the other two lines fell by as much, so it was dropped as noise.

A float now goes by arithmetic unless it is near a tie, an error code or an end of the range. A test compares that with the printed
decimal on the seven floats around each such place.

| `rates.py`, kestrel-floors | before | now, by the clock |
| --- | --- | --- |
| rounds/s from float64 arrays | 24 | 1,342, 858 |
| from lists of floats | 30 | 958, 1,083 |
| by name | | 119, 294 |
| million rows/s, as objects | | 0.15, 0.16 |
| into arrays; into a frame: first version | | 1.2; 1.2 |
| the same, last version | | 1.9; 2.3 |

Between those two versions the replica stopped printing each sum in order to round it, and the client began to split a page into columns
while it waits for the next. The load fell from about 110 to 60 too, so the gain is not all theirs.
