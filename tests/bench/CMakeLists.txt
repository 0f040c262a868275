grove_test(bench grove_bench)
