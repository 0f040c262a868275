grove_module(seats grove_moments grove_rosters)
