grove_module(deploy grove_base grove_campus)
