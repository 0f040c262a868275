grove_test(mesh grove_mesh rapidcheck)
