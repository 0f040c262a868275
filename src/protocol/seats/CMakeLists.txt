grove_module(seats grove_rosters)
