grove_module(wire grove_rows)
