grove_module(ledger grove_moments grove_campus)
