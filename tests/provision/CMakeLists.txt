grove_test(provision grove_provision)
