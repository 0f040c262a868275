grove_test(tabular grove_tabular)
