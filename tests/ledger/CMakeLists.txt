grove_test(ledger grove_collector rapidcheck)
