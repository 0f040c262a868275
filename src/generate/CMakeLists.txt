grove_module(generate grove_campus grove_plan)
