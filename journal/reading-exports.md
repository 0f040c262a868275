# Reading exports without misreading them

## The problem

Small files in the shape of real exports gave wrong results with exit status 0. 21 °C and 70 °F made a mean of 45.5. A
value flagged `{fault,down}` was counted. A row from 1970 pushed every good row past the horizon. One `1.5` in a file with
semicolons turned `21,125` into 21125. In each, the file held the evidence, and Grove either ignored it or built too much
on too little.

The rule now: what a file states is honoured, what it leaves open is an option, and a conflict stops at its line.

## Units

| option | outcome |
| --- | --- |
| UDUNITS-2 | Not tried. It converts in doubles, and a reading must round to the same step as the exact value. |
| Refuse every other unit | Safe, but °F and kW are the common cases, and users would convert in a spreadsheet. |
| A table of rational factors | Chosen. The result is written with eight spare digits and one more for any remainder, so the usual parser rounds it as it would the exact number. 32.009 °F is a tie at 0.01 °C, and the tests move it by 10^-39. |

A value in the metric's own unit never reaches that arithmetic. `gal` is left out because it has two sizes.

## Numbers

Any number with a decimal point used to prove that commas group thousands. Counting votes was considered and dropped: two
stray cells would beat one. For readings, only a number with both marks is proof now. The same rule for `grove import`
failed its test of a German spreadsheet with `0,01` and `5.000`. There the separator and the numbers agree, and the
result is a file that people read, so lists keep the older rule for that case.

## Statuses

0 is good in OPC UA and bad in OPC DA, so a status that is not a known word stops the file. Counting it with a note would
save faulty values by default.

## Early loggers

Rounding every time to the nearest round mends a logger that is a second early, but moves half of all irregular readings
into a round that had not begun. Moving a reading only when it collides leaves an early one after a gap in the wrong
round. So the start of a round moves back a little, and only where the file's times bunch there. The same leeway absorbs
the 23-hour day of daily rows.

## Unset clocks

A list of known defaults misses boards that start at their build date. The shape of the data catches more: a few times,
over 400 days before the rest. It can be wrong about a real early campaign, so its note gives the `--origin` that keeps it.

## Names

Rewriting names to NFC when a campus is read would change the digests that running sources present. Only lookups are
normalized. utf8proc does it, from an object file that relays do not link.

## Speed

12 million clean readings from 2,000 sensors, one replica, on 32 cores at a load average of 25 to 58. The first version
took 1.45 to 1.63 s of user time against 0.2.0's 1.22 to 1.34 s. A shared cache line was the first guess, and aligning the
parser did not help. The profile showed that printing verdicts had doubled: their names were a local array, copied at each
call, and the list had grown. With that and a stalled copy of a view mended, the medians of nine alternating runs were
1.56 s of wall time and 1.27 s of user time for both.

## A second look

Some 70 further files and 30 messages, made up after real products, were sent through the commands. The first rules had read a
unit only at the end of a title and a status only under an exact one, so `TempF`, `kW Demand`, `Data Status` and a `°F` in
InfluxDB's `_measurement` column were all passed over in silence. They are now read. `AirTF_Avg` still is not.

For `24/02/05`, refusing every short date would stop most European exports of a single day. Choosing the order with the shorter
span would read yearly rows as daily. So the year goes where numbers vary less, if that is also the later date; a tie goes on
with a note only if the usual order gives the later date.
