grove_module(mesh grove_wire)
