"""A Modbus TCP server on pymodbus. Usage: modbus_device.py PORT UNITS

UNITS is JSON: for each unit id, the values of each of co, di, hr and ir from address 0. Other ids get
no answer. Nor does a request for one register that holds 999.
"""
import importlib
import json
import sys
from importlib.metadata import version
from typing import Any

store = importlib.import_module("pymodbus.datastore")
server = importlib.import_module("pymodbus.server")
exceptions = importlib.import_module("pymodbus.exceptions")


def make_unit(tables: dict[str, list[int]]) -> Any:
    """pymodbus counts addresses from 1."""
    unit = store.ModbusSlaveContext(**{
        table: store.ModbusSequentialDataBlock(1, tables.get(table, [0] * 65536))
        for table in ("co", "di", "hr", "ir")})
    read = unit.getValues

    def answer_or_not(*request: int) -> Any:
        if read(*request) == [999]:
            raise exceptions.NoSuchSlaveException
        return read(*request)

    unit.getValues = answer_or_not
    return unit


if __name__ == "__main__":
    units = {int(unit): make_unit(tables) for unit, tables in json.loads(sys.argv[2]).items()}
    # Debian 12's version must be told to reuse the address, and Debian 13's refuses to be.
    reuse = {"allow_reuse_address": True} if version("pymodbus").startswith("3.0.") else {}
    server.StartTcpServer(context=store.ModbusServerContext(units, single=False), ignore_missing_slaves=True,
                          address=("127.0.0.1", int(sys.argv[1])), **reuse)
