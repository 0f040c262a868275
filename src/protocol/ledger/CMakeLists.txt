grove_module(ledger grove_campus grove_seats)
