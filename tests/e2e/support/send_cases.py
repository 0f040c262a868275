"""Sample files for `grove send`, and the readings in each."""
import subprocess
from datetime import datetime, timedelta, timezone
from typing import NamedTuple
from zoneinfo import ZoneInfo

from harness import Cluster, Json


class Case(NamedTuple):
    text: str
    sums: dict[int, float]  # By round.
    options: tuple[str, ...] = ()
    refused: str = ""  # The reasons, in alphabetical order.
    says: str = ""


def campus() -> Json:
    sensors = [{"name": name, "metric": "temperature"} for name in ("hall", "lab", "caf\u00e9")]
    sensors += [{"name": name, "metric": "temperature"} for name in ("supply_degF", "zone_f", "duct_kWh")]
    declared: list[Json] = [
        {"name": "raw_f", "metric": "temperature", "unit": "degF", "scale": 0.1, "offset": -2},
        {"name": "wing_k", "metric": "temperature", "unit": "degC"},
        {"name": "WS_mph_Avg", "metric": "wind"}, {"name": "mains.kW_total", "metric": "power"}]
    return {"round_ms": 1000, "collector": "collector", "relays": ["r"],
            "metrics": [{"name": "temperature", "unit": "degC", "min": -40, "max": 125, "resolution": 0.01},
                        {"name": "power", "unit": "W", "min": 0, "max": 100000, "resolution": 0.001},
                        {"name": "wind", "unit": "km/h", "min": 0, "max": 300, "resolution": 0.01}],
            "links": [{"a": "r", "b": "collector", "mbps": 100}],
            "segments": [{"name": "bus", "relays": ["r"], "mbps": 100,
                          "sensors": [*sensors, *declared, {"name": "meter", "metric": "power"}]}]}


def send(cluster: Cluster, text: str, options: tuple[str, ...]) -> "subprocess.CompletedProcess[str]":
    file = cluster.campus_file.with_suffix(".csv")
    file.write_bytes(text.encode())
    return cluster.run("send", file, *options, check=False)


def in_turn(*sums: float) -> dict[int, float]:
    return dict(enumerate(sums))


def local_rows(start: str, minutes: int, sensor: str = "") -> list[str]:
    """Eight rows in New York's time, whose values count from 1."""
    first = datetime.fromisoformat(start).replace(tzinfo=timezone.utc)
    times = [(first + timedelta(minutes=minutes * row)).astimezone(ZoneInfo(NEW_YORK[1])) for row in range(8)]
    return [f"{time:%Y-%m-%d %H:%M},{sensor}{row}\n" for row, time in enumerate(times, 1)]


NEW_YORK = ("--time-zone", "America/New_York")
AUTUMN = local_rows("2023-11-05 04:30", 30)
HALL, LAB = (local_rows("2023-11-05 04:30", 30, f"{name},") for name in ("hall", "lab"))
BOTH = [row for pair in zip(LAB, HALL) for row in pair]
WIDE, LONG = "time,hall\n", "time,sensor,value\n"
ONE_TO_EIGHT, TWICE_THAT = in_turn(*range(1, 9)), in_turn(*range(2, 17, 2))
DAYS = ["2024-03-09,1\n", "2024-03-10,2\n", "2024-03-11,3\n", "2024-03-13,4\n"]
CASES = {
    "units in titles": Case("round,hall (°C),lab [°F],meter_kW\n0,21,70,\n1,,,1.5\n", in_turn(42.11, 1500)),
    "units in a column": Case("round,sensor,value,unit\n0,hall,21,\n0,lab,70,°F\n1,meter,2,kWh\n",
                              in_turn(42.11), refused="wrong_unit", says='"kWh" cannot be converted to "W"'),
    "units in cells": Case('sep=,\nround,hall,lab,meter\n0,21 °C,70°F,\n1,,,"1,200.5 W"\n2,,,2 kW\n',
                           in_turn(42.11, 1200.5, 2000)),
    "units beside each column": Case("round,hall,unit,attic,unit\n0,21,C,70,F\n", in_turn(21)),
    "a row of units above": Case("Unit,°F,°C\nround,hall,lab\n0,68,20\n", in_turn(40)),
    "a unit above the last column": Case("Unit,,°F\nround,hall,lab\n0,20,68\n", in_turn(40)),
    "an untitled row of units above": Case(",[°C],[°F]\nround,hall,lab\n0,20,68\n", in_turn(40)),
    "a padded unit above": Case("Unit:,°F,\nround,hall,lab\n0,68,68\n", in_turn(40)),
    "two units in a remark": Case("Air in °F and power in kW\nround,hall,meter\n0,68,1\n", in_turn(1020)),
    "numbered titles": Case("round,hall,Unit,Status,lab,Unit.1,Status.1\n0,68,°F,ok,20,°C,ok\n"
                            "1,20,°C,ok,99,°C,fault\n", in_turn(40, 20), refused="bad_quality"),
    "sensors last in titles": Case("round,Unit (hall),Unit (lab),status_lab,hall,lab,attic,Unit (attic)\n"
                                   "0,°F,,,68,20,1,K\n1,°C,°C,fault,20,99\n", in_turn(40, 20),
                                   refused="bad_quality"),
    "two titles for units": Case("round,hall,Unit,lab,UoM\n0,68,°F,20,°C\n", in_turn(40)),
    "a longer title for units": Case("round,sensor,value,Eng Units\n0,lab,70,F\n", in_turn(21.11)),
    "unit above the header": Case("Unit: kW\nround,meter\n0,2\n", in_turn(2000)),
    "unit as an option": Case("round,hall (avg)\n0,70\n", in_turn(21.11), ("--unit", "degF")),
    "a row of units": Case('"TOA5","station"\n"TIMESTAMP","hall","lab"\n"TS","Deg F","[°C]"\n"","Avg","Avg"\n'
                           '"2024-02-05 24:00:00",70,21\n', in_turn(42.11), says="--origin 2024-02-06T00"),
    "unit within a title": Case("round,kW Demand\n0,2\n", in_turn(2000), ("--sensor", "meter")),
    "unit under any title": Case("round,_value,_measurement,wing,entity_id\n0,70,°F,C,hall\n0,21,air,F,lab\n",
                                 in_turn(42.11)),
    "unit in a remark": Case("# Temperatures in °F\nround,hall,meter\n0,70,1\n", in_turn(22.11)),
    "unit in a key": Case('"Point_1:","hall","DEG F"\n"Point_2:","lab",""\nround,Point_1,Point_2\n0,70,21\n',
                          in_turn(42.11)),
    "a star for degrees": Case('round,"hall, *F"\n0,70\n', in_turn(21.11)),
    "units in sensors' names": Case("round,supply_degF,mains.kW_total\n0,68,\n1,,2.5\n", in_turn(20, 2500)),
    "units in names in cells": Case("round,sensor,value,unit\n0,supply_degF,68,\n1,supply_degF,21,°C\n"
                                    "2,zone_f,22,\n", in_turn(20, 21, 22)),
    "declared units": Case("round,raw_f,wing_k\n0,700,\n1,,21\n2,,70 °F\n", in_turn(20, 21),
                           refused="wrong_unit", says='the campus file declares "degC"'),
    "a code for a unit": Case("round,sensor,value,units\n0,hall,68,64\n0,raw_f,700,64\n", in_turn(20),
                              refused="wrong_unit"),
    "a unit in words": Case('"TOA5"\n"TIMESTAMP","WS_mph_Avg"\n"TS","meters/second"\n"2024-02-05",10\n',
                            in_turn(36)),
    "ages": Case("round,sensor,value,Age (h)\n0,hall,21,0.5\n0,lab,35,72\n", in_turn(21), refused="stale"),
    "ages with units": Case("round,hall,age\n,°C,h\n0,21,30 min\n1,35,72\n", in_turn(21), refused="stale"),
    "one quantity in any case": Case("round,metric,hall\n0,Temperature,20\n1,TEMPERATURE,21\n",
                                     in_turn(20, 21)),
    "the gateway's words": Case("collected_at,sensor,value,reachable,errorMessage\n2024-02-05,hall,21,true,\n"
                                "2024-02-05,lab,1,false,\n2024-02-05,meter,1,true,CRC\n", in_turn(21),
                                refused="bad_quality bad_quality"),
    "one of two quantities": Case("round,sensor,metric,value\n0,hall,humidity,55\n0,hall,temperature,21\n",
                                  in_turn(21), ("--where", "metric=temperature")),
    "a column that says nothing": Case("round,sensor,type,value\n0,hall,poll,20\n1,hall,change,21\n",
                                       in_turn(20, 21), ("--ignore-column", "type")),
    "a true duplicate": Case("round,sensor,id,site,value\n0,hall,7,north,21\n0,hall,8,north,22\n",
                             in_turn(21), refused="duplicate"),
    "status in the cell": Case('round,hall,lab\n0,70.0 °F {ok},"0.0 °F {fault,down}"\n', in_turn(21.11),
                               refused="bad_quality"),
    "other titles for a status": Case("round,hall,OPC Quality,Out Of Service,error_code,air quality\n"
                                      "0,1,Good,false,0,bad\n1,1,Bad,false,0,\n2,1,Good,true,0,\n3,1,,,7,\n",
                                      in_turn(1), refused="bad_quality bad_quality bad_quality"),
    "status column": Case('round,sensor,value,status\n0,hall,21,{ok}\n0,lab,0,"{fault,down}"\n'
                          "1,hall,5,{stale}\n1,lab,30,{alarm}\n", in_turn(21, 30),
                          refused="bad_quality stale", says='its "status" is "{fault,down}"'),
    "status of each sensor": Case("round,hall,Status,lab,Status,meter,meter_valid\n"
                                  "0,1,Good,2,Bad,4,true\n1,1,Bad,2,Good,4,false\n", in_turn(5, 2),
                                  refused="bad_quality bad_quality bad_quality"),
    "named columns": Case("Tag,Uhr,Ort,Wert,Einheit,Q\n5.2.2024,08:00,hall,70,F,0\n"
                          "5.2.2024,08:00,lab,1,C,8\n", in_turn(21.11),
                          ("--time-column", "Tag", "--time-column", "Uhr", "--sensor-column", "Ort",
                           "--value-column", "wert", "--unit-column", "Einheit", "--status-column", "Q",
                           "--good-status", "0"), "bad_quality"),
    "one sensor": Case("time,Reading 1 (K)\n2024-02-05,294.15\n", in_turn(21), ("--sensor", "hall")),
    "last seen days ago": Case("time,sensor,value,last_seen\n2024-02-05,hall,21,2024-02-04 23:00\n"
                               "2024-02-05,lab,5,2024-02-02 00:00\n", in_turn(21), refused="stale"),
    "offset in a title": Case('"Date Time, GMT-05:00",hall\n07/15/24 08:00:00 AM,20\n', in_turn(20), NEW_YORK,
                              says="--origin 2024-07-15T13:00:00Z"),
    "offset in a column": Case("time,tz,hall\n2024-07-15 08:00,+02:00,20\n", in_turn(20),
                               says="--origin 2024-07-15T06:00:00Z"),
    "autumn": Case(WIDE + "".join(AUTUMN), ONE_TO_EIGHT, NEW_YORK),
    "autumn backwards": Case(WIDE + "".join(AUTUMN[::-1]), ONE_TO_EIGHT, NEW_YORK),
    "autumn backwards from within": Case(WIDE + "".join(AUTUMN[4::-1]), in_turn(1, 2, 3, 4, 5), NEW_YORK),
    "autumn hourly": Case(WIDE + "".join(local_rows("2023-11-05 03:00", 60)), ONE_TO_EIGHT, NEW_YORK),
    "autumn sorted as text": Case(LONG + "".join(sorted(BOTH)), TWICE_THAT, NEW_YORK),
    "autumn by sensor": Case(LONG + "".join(HALL + LAB), TWICE_THAT, NEW_YORK),
    "autumn with a gap": Case(LONG + "".join(row for row in BOTH if row not in LAB[1:3]),
                              {**TWICE_THAT, 1: 2, 2: 3}, NEW_YORK),
    "autumn shown once": Case(WIDE + "".join(AUTUMN[:3] + AUTUMN[5:7]), {0: 1, 5: 6, 6: 7}, NEW_YORK,
                              "bad_time bad_time", "does not tell"),
    "autumn from its second showing": Case(WIDE + "".join(AUTUMN[3:]), in_turn(6, 7, 8), NEW_YORK,
                                           "bad_time bad_time", "does not tell"),
    "autumn up to its first showing": Case(WIDE + "".join(AUTUMN[:3]), in_turn(1), NEW_YORK,
                                           "bad_time bad_time", "does not tell"),
    "the year first": Case(WIDE + "24/02/05,1\n24/02/06,2\n", in_turn(1, 2), says="--origin 2024-02-05"),
    "the year first, as said": Case(WIDE + "24.02.05 08:00,1\n", in_turn(1), ("--dates", "year-first"),
                                    says="--origin 2024-02-05"),
    "the year probably last": Case(WIDE + "15.03.24 08:00,1\n", in_turn(1), says="give --dates year-first"),
    "spring backwards": Case(WIDE + "".join(local_rows("2024-03-10 05:00", 30)[::-1]), ONE_TO_EIGHT,
                             NEW_YORK),
    "spring padded": Case(WIDE + "2024-03-10 01:00,1\n2024-03-10 02:00,0\n2024-03-10 03:00,2\n",
                          in_turn(1, 2), NEW_YORK, "bad_time", "line 3"),
    "daily": Case(WIDE + "".join(DAYS), {0: 1, 1: 2, 2: 3, 4: 4}, NEW_YORK),
    "daily with an interval": Case(WIDE + "".join(DAYS[::-1]), {0: 1, 1: 2, 2: 3, 4: 4},
                                   (*NEW_YORK, "--interval", "86400")),
    "daily in autumn": Case(WIDE + "2023-11-04,1\n2023-11-05,2\n2023-11-06,3\n", in_turn(1, 2, 3), NEW_YORK),
    "unset clocks": Case(WIDE + "1970-01-01 00:00:41,9\n2024-02-05 08:00,1\n2000-01-01 00:00,9\n0,9\n"
                         "2024-02-05 08:10,2\n", in_turn(1, 2), refused="bad_time bad_time bad_time"),
    "a second early": Case(WIDE + "2024-02-05 08:00:00,1\n2024-02-05 08:00:59,2\n2024-02-05 08:02:59,3\n",
                           {0: 1, 1: 2, 3: 3}, ("--interval", "60")),
    "a second early, step unsaid": Case(WIDE + "2024-02-05 08:00:01,1\n2024-02-05 08:14:59,2\n"
                                        "2024-02-05 08:30:00,3\n", in_turn(1, 2, 3)),
    "compact dates": Case(WIDE + "202402052300,1\n202402060000,2\n", in_turn(1, 2),
                          says="--origin 2024-02-05T23:00:00Z"),
    "backticks": Case("```csv\nsensor,round,value\n```x,0,1\nhall,0,2\n```\n", in_turn(2),
                      refused="unknown_sensor"),
    "accents": Case("round,sensor,value\n0,cafe\u0301,1\n1,CAFE\u0301,2\n", in_turn(1, 2)),
    "Home Assistant": Case("entity_id,state,last_changed\nhall,21.5,2024-02-01T08:00:00.000Z\n"
                           "hall,unavailable,2024-02-01T08:00:03.120Z\nlab,19.5,2024-02-01T08:00:02.500Z\n",
                           {0: 21.5, 2: 19.5}, refused="not_a_number"),
    "Niagara": Case("\ufeffhistory:Plant/lab\n\nTimestamp,Trend Flags,Status,Value (°F)\n"
                    "10-Mar-24 1:45:00 AM EST,{start},{ok},70\n10-Mar-24 3:00:00 AM EDT,{ },{ok},68\n"
                    "10-Mar-24 3:15:00 AM EDT,{ },{down},0\n10-Mar-24 3:30:00 AM EDT,{hidden},{ok},99\n",
                    in_turn(21.11, 20), refused="bad_quality bad_quality"),
    "Siemens": Case('"Key","Name:Suffix"\n"Point_1:","HALL","","15 minutes"\n"Point_2:","AHU","","COV"\n'
                    '\n"<>Date","Time","Point_1","Point_2"\n"3/15/2024","23:45:00","1","7"\n'
                    '"3/16/2024","00:00:00","No Data","7"\n"3/16/2024","00:15:00","2","7"\n'
                    '" ****** End of Report ******"\n', {0: 1, 2: 2}, refused="not_a_number"),
    "HOBO": Case('"Plot Title: shed"\n"#","Date Time, GMT+01:00","hall, °F (LGR S/N: 7, SEN S/N: 7)",'
                 '"Temp, °C (LGR S/N: 7, SEN S/N: 8, LBL: lab)","Stopped (LGR S/N: 7)"\n'
                 "1,03/15/24 11:00:00 AM,70.000,21.000,\n2,03/15/24 12:00:00 PM,68.000,,Logged\n",
                 in_turn(42.11, 20), says="--origin 2024-03-15T10:00:00Z"),
    "R": Case('"date","hall"\n"1","2024-02-05 08:00:00",1\n"2","2024-02-05 08:10:00",2\n', in_turn(1, 2)),
    "R with spaces": Case('"round" "sensor" "value"\n"1" 0 "hall" 1\n"2" 1 "lab" 2\n', in_turn(1, 2)),
    "R without quotes": Case("round,hall\n1,0,5\n2,1,6\n", in_turn(5, 6), ("--row-names",)),
}
