"""A Modbus TCP server on pymodbus. Usage: modbus_device.py PORT UNITS

UNITS is JSON: for each unit id, the values of each of co, di, hr and ir from address 0. Other ids get
no answer. Nor does a request for one register that holds 999.
"""
import importlib
import json
import sys
from typing import Any

store = importlib.import_module("pymodbus.datastore")
server = importlib.import_module("pymodbus.server")


def answer_or_not(response: Any) -> tuple[Any, bool]:
    return (b"", True) if getattr(response, "registers", None) == [999] else (response, False)


if __name__ == "__main__":
    units = {
        int(unit): store.ModbusSlaveContext(zero_mode=True, **{
            table: store.ModbusSequentialDataBlock(0, values) for table, values in tables.items()})
        for unit, tables in json.loads(sys.argv[2]).items()}
    server.StartTcpServer(context=store.ModbusServerContext(units, single=False), allow_reuse_address=True,
                          address=("127.0.0.1", int(sys.argv[1])), ignore_missing_slaves=True,
                          response_manipulator=answer_or_not)
