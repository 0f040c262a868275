# The clients on inputs that nobody tuned to

The clients' benchmarks send plain numbers in the metric's own unit. This timed other inputs, in processor time for each reading, on a virtual Xeon at
2.8 GHz that was very busy. Each figure is one run, and rows that did not change moved by up to a half between the two.

| client and input | before, ns | after, ns |
| --- | --- | --- |
| `grove send`, 2 million readings by round number, by time, in columns, or from a pipe | 410 to 460 | 380, by round number |
| the same, sorted by sensor | 680 | |
| 4 sensors in 250,000 rounds, by round number and by time | 530 and 1,100 | |
| **with a column that says degF** | **1,570** | **820** |
| Python, 5,000 sensors: arrays, and lists of floats | 43 to 65 | 23 to 57 |
| text, and a dict of floats | 110 and 250 | 100 and 200 |
| **a list of NumPy's float32,** which a labelled pandas row also becomes | **1,650** | **86** |
| **Decimals** | **510** | **170** |
| C++, 5,000 sensors: `submit`, and `add` of doubles | 13 to 16, and 32 | |
| C++, 8 sensors | 50 to 60 | |

Small inputs had no gap. `grove send` takes 50 ms for one round, a Python sender attaches in 20 ms, and a round of 8 sensors costs it 11 to 24 µs.

**Conversions** of units, and calibrations, were worked out in unbounded integers, and printed a digit at a time. The same formula now runs first on 128 bits
that know when they may have overflowed, so no result changes. A test gives each number again with 45 more zeros, which forces the old way. Gateways share
this code. Floating point would be quicker still, but would need its own proof near every tie. What is left is printing the result and parsing it again,
which keeps the rules of rounding and error codes in one place.

**NumPy's scalars and Decimals** went through a Python function with three `isinstance` checks, and then through text. The native module now knows them by
their types' names.
