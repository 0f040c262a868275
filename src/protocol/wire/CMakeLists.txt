grove_module(wire grove_rows grove_seats)
