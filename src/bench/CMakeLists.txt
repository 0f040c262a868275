grove_module(bench grove_load grove_check grove_lab grove_api grove_plan)
