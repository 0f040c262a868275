grove_module(plan grove_base)
