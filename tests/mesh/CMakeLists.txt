grove_test(mesh grove_mesh grove_sim rapidcheck)
