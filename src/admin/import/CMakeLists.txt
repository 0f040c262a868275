grove_module(import grove_campus grove_tabular)
