grove_module(load grove_check grove_source grove_net grove_deploy)
