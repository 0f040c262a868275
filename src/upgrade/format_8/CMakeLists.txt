grove_module(format_8 grove_format_9)
