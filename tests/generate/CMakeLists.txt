grove_test(generate grove_generate)
