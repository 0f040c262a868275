grove_test(fuzz grove_sim)
