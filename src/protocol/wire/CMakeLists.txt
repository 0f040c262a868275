grove_module(wire grove_moments)
