grove_test(hosts grove_hosts)
