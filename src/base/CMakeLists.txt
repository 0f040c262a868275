grove_module(base fmt::fmt)
