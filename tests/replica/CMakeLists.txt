grove_test(replica grove_moments)
