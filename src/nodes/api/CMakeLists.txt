grove_module(api grove_http grove_results grove_planner grove_web grove_keys)
