grove_module(link grove_base)
