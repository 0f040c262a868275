grove_test(plan grove_plan grove_campus grove_generate)
