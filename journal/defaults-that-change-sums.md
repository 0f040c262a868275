# Defaults that changed sums

**Problem.** `grove import` held every sensor for three periods, so 192 kWh of quarter hours summed to 2,880. Hourly history under those holds had a mean of 25 kW for 60. Hourly rounds in a zone at :30 put
midnight into the day before.

| case | options | chosen |
| --- | --- | --- |
| a unit that may be an amount | never hold; hold and warn; ask | Ask. A kWh may be a meter's count, and a volume a tank's level, whose means would lean without a hold. A polled register always stands, so it needs no question. |
| the same, in every round | ask; no hold | No hold, since it would only fill a lost report with an invented amount. |
| a metric with no unit | ask; hold and say so | Hold and say so. Most lists without units have levels, and asking would stop nearly every list that the manual has taught. This is the weak spot: counts per interval need `hold_s` 0. |
| coarse history | stretch the holds by the file; ask | Ask, with `--hold`. Stretching would be a guess, and would fill real outages. |
| zones at :30 | move the origin; shorten rounds | Shorten. It works for several zones, and with no origin. |

The check of history uses each sensor's mean gap, which needs no order of rows. A median would need sorted rows, and the least gap is defeated by one repeated row.
One row of an unset clock made that mean 60 days, and stopped an ordinary file. So the two longest gaps are left out.
A file for each building passed the check, and still gave 25 kW for 60. So sensors that the file lacks are weighed too, at the file's gap, if its own holds do not bridge that.

A campus that is written by hand may still have rounds that span midnight, and 0.9.0 allowed that. `grove send` then stops, and offers the leeway that puts those readings into their own day.
