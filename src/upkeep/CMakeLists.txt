grove_module(upkeep grove_deploy grove_storage)
