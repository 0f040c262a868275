grove_module(source grove_wire grove_ledger)
