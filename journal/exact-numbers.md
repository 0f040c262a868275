# From text to steps, and from sums to statistics

Every reading is parsed once and every result row is formatted once, so both are on the paths that must pass
5 million readings and 1 million rows a second. Both must also be exact.

Measured with `build/bench/arithmetic_bench` on one core of an AMD EPYC, while other builds ran (load average 22 on
32 cores). The benchmark holds the losing options too.

| job | option | million/s | exact |
| --- | --- | --- | --- |
| parse `21.50` | `strtod`, then round | 13.2 | no: 1,927 of the 16,500 ties of a temperature went to the odd step |
| parse `21.50` | one pass into 64 bits | 61.4 | yes |
| parse `2.1500000000000000e+01` | digits into 128 bits, with a flag for what is cut off | 12.7 | yes |
| two sums and three statistics | Boost big integers | 1.7 | yes |
| two sums and three statistics | 128 bits and `long double`, and big integers when in doubt | 8.0 | yes |

The parser keeps both exact paths. It works one decimal finer than the metric, so half a step is a whole number, and all
further digits reduce to whether any is not 0.

Big integers alone would take 60% of the time allowed for a row. The quick path estimates each statistic in
`long double` and takes it only if both ends of the error bound round to the same double, so the result is always the
nearest double, whichever path made it. Property tests hold both paths against fractions of big integers.

## The stored campus

The first stored form kept a run of sensors as `NAME.0` and a count. A test that raised a count from 3 to 100,000 in an
edit showed the flaw: the new sensors start at `NAME.3`, so each was stored alone, in 1,389,126 bytes. A run now has a
first number, and that campus takes under 400 bytes.
