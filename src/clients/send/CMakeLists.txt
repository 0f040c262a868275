grove_module(send grove_campus grove_client grove_deploy grove_tabular Threads::Threads)
