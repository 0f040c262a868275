grove_test(lab grove_cluster grove_generate)
