"""One segment's devices that write line protocol, each on a connection of its own.

A device waits for each answer, so it must not also wait for the audit's interpreter: it would never make up
for a fault. The input is a line of settings, and later the last round. The output is a line for each attempt.
"""
import json
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import BinaryIO

from acknowledgments import Message
from campus_model import Campus
from gateway_pair import Writer
from timetable import ECHO_SALT, Timetable


def run_device(timetable: Timetable, segment: int, device: str, writer: Writer) -> None:
    def post(message: Message, salt: int) -> bool:
        if message.device != device:
            return True
        sent = timetable.now()
        status = writer.write("".join(f"air,sensor={name} value={value} {timetable.time_us(message)}\n"
                                      for name, value in timetable.readings(message, salt)))
        if salt != ECHO_SALT:
            answered = timetable.now()
            print(json.dumps([device, message.round, sent, status, answered]) + "\n", end="", flush=True)
            if status == 204:
                message.acknowledged.append(answered)
        return status in (204, 400)
    timetable.feed([segment], ("http", "spare"), post)


def await_end(timetable: Timetable, orders: BinaryIO) -> None:
    for line in orders:
        timetable.last_end = int(line)
        if timetable.now() >= timetable.last_end:
            print("the last round had passed when its order came", file=sys.stderr, flush=True)
            os._exit(1)
    timetable.closing.set()


def main() -> None:
    orders = open(sys.stdin.fileno(), "rb", buffering=0)  # A buffer's lock would be held at the exit.
    campus, clock, lateness, first, segment, ports = json.loads(orders.readline())
    timetable = Timetable(Campus(Path(campus)), clock, lateness)
    timetable.first = first
    threading.Thread(target=await_end, args=[timetable, orders], daemon=True).start()
    devices = [device for device in timetable.devices[segment] if device.endswith(("http", "spare"))]
    with ThreadPoolExecutor(len(devices)) as pool:
        for done in as_completed([pool.submit(run_device, timetable, segment, device, Writer(ports))
                                  for device in devices]):
            if done.exception():
                timetable.closing.set()
            done.result()


if __name__ == "__main__":
    main()
