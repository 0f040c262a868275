grove_module(api grove_http grove_results grove_plan grove_web grove_keys)
