grove_module(rosters grove_base)
