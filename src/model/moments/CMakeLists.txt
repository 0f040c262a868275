grove_module(moments grove_base)
