grove_test(deploy grove_deploy)
