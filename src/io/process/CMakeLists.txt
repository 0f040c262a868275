grove_module(process grove_deploy)
