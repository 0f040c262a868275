grove_module(journal grove_link grove_rosters)
