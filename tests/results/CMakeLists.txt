grove_test(results grove_results)
