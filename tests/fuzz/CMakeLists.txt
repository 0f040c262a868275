grove_test(fuzz grove_sim grove_gateway_spool SHARDS 6)
