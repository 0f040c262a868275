grove_test(net grove_net)
