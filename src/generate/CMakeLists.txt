grove_module(generate grove_campus)
