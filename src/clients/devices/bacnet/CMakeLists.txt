grove_module(bacnet grove_campus)
