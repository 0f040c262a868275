# A remnant lost its early readings

**Found by** the gateway's simulator, as seed 2007049512 of 33a6c7d0 with the two commits that followed it. An acknowledged reading was missing.

**Cause.** A seat that ends can keep single rounds past its end, in which it has readings from a clock that was ahead. When a restore revived a retired lease, the ledger prolonged the seat, but left those rounds out.

**Fix.** They come back too, except for those that another source may have filled, or whose rows have been complete.

**Test.** `Remnants.ItKeepsTheRoundsOfItsEarlyReadings…`
