grove_test(rows grove_wire)
