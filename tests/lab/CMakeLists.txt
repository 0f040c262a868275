grove_test(lab grove_lab grove_generate)
