# Units and statuses that a file stated were passed over

**Found by** a model that tested the clients.

**How it showed.** 68 °F was saved as 68 °C below `Temperature unit: °F`, an indented `Unit: °F`, or `Unit: °F` with a blank unit column. Under Excel's
`Unit`, `Unit2` and `Status`, `Status2`, the first sensor's held for all. `--ignore-column x` gave `Unit (x)` to the others.

**Cause.** What fitted none of the known layouts was dropped. Each [earlier fix](wide-file-units-misassigned.md) added layouts, and one dropped more.

**Fix.** What is not used is now checked. Every unit that the lines above the header, a row's unused cells or the sensor's earlier rows mention must agree with each value of its
quantity, unless that value has a unit of its own. An unassigned column that may be a status stops the command at a cell that is not good. `Unit2`
is a copy if there is a `Unit`, and an ignored column keeps what describes it.

**Cost.** A file with a remark such as `Alarm at 80 °F` and bare values in °C needs `--unit` or titles. Statuses are still known only by English titles.
A column of free text that differs in each row costs about 2 µs a row in each pass.

**Test.** `test_send_remarks.py`.
