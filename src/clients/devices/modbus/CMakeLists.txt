grove_module(modbus grove_campus)
