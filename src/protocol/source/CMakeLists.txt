grove_module(source grove_wire)
