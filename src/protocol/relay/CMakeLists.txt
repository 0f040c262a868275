grove_module(relay grove_mesh)
