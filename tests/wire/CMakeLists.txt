grove_test(wire grove_wire rapidcheck)
