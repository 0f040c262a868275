# Zones that a file stated were passed over

**Found by** a model that tested the clients.

**How it showed.** Rows were saved an hour or more off under `Local Time`, beside `gmt_offset` or `tz_cd`, below `All times are EST` or two lines with
different zones, and with the zone in the row of units.

**Cause.** Only the title's remark and the first line with certain words were read.

**Fix.** The row of units and a title such as `UTC Time` state the zone. Every line above the header, every unused title and the first row's unused cells
must speak of no other zone than the one in use, or the command stops at the first time that has none of its own.

**Cost.** Such files need `--time-zone`, also where the zone was only that of the export's date.

**Test.** `test_send_remarks.py`.
