grove_test(stripes grove_moments)
