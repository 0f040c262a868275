grove_test(promql grove_samples)
