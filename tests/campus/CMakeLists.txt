grove_test(campus grove_campus rapidcheck)
