"""A unit, a status or a zone that a file states anywhere is used, or stops `grove send`."""
import subprocess
from collections.abc import Iterator
from datetime import date, timedelta
from itertools import count

import pytest

from clusters import Clusters
from harness import Cluster, wait_until
from send_streams import hourly, stream
from site_steps import campus_of

DAYS: Iterator[int] = count()
BERLIN = "--time-zone Europe/Berlin"


@pytest.fixture(scope="module")
def site(module_clusters: Clusters) -> Cluster:
    campus = campus_of({"bus": ["a", "b"]}, 3_600_000, {"min": -100}, origin="2023-11-06T00:00:00Z")
    return module_clusters.up(campus, "--replicas", 1)


def send(site: Cluster, text: str, options: str) -> "tuple[int, subprocess.CompletedProcess[str]]":
    """An @ stands for a new day in winter. Returns the round of its noon in UTC too."""
    day = next(DAYS)
    file = site.campus_file.with_suffix(".csv")
    file.write_text(text.replace("@", f"{date(2023, 11, 6) + timedelta(day)} ") + "\n")
    return 24 * day + 12, site.run("send", file, *options.split(), check=False)


# Every good reading is 20 °C at noon in UTC, and 99 is faulty.
@pytest.mark.parametrize("text, options", [
    ("Unit: °F\ntime,sensor,value,unit\n@12:00,a,68,\n@12:00,b,20,°C", ""),
    ("Unit: °F\ntime,a,b,unit\n@12:00,68,68,", ""),
    ("Unit,°F,°C,\ntime,a,b,unit\n@12:00,68,20,", ""),
    ("time,a,Unit,b,Unit2\n@12:00,68,°F,20,°C", ""),
    ("time,a,Unit,b,Unit 2\n@12:00,68,°F,20,", ""),
    ("time,a,Status,b,Status2\n@12:00,20,ok,99,fault", ""),
    ("time,a,x,Unit (x)\n@12:00,20,68,°F", "--ignore-column x"),
    ("time,a,x,x_unit\n@12:00,20,68,°F", ""),
    ("time,a,b\nCET,°C,°C\n@13:00,20,20", ""),
    ("time,a,b\nEurope/Berlin,°C,°C\n@13:00,20,20", ""),
    ("time,a,b\nUTC,°C,°F\n@12:00,20,68", BERLIN),
    ("UTC Time,a\n@12:00,20", BERLIN),
    ("TimeUTC,a\n@12:00,20", BERLIN),
    # What a file leaves open is settled.
    ("Local Time,a\n@13:00,20", BERLIN),
    ("Local Time,a\n@13:00+01:00,20", ""),
    ("time,tz_cd,a\n@07:00,EST,20", "--time-column time --time-column tz_cd"),
    ("Site time zone: Europe/Berlin\ntime (UTC),a\n@12:00,20", ""),
    ("Temperature unit: °F\ntime,a,b\n@12:00,68,68", "--unit degF"),
    ("High alarm: 80 °F\ntime,a (°C),b\n@12:00,20,20 °C", ""),
    ("time,a,b,Status B2\n@12:00,20,20,fault", "--status-column none"),
    ("time,a,Místnost\n@12:00,20,hala", "--ignore-column Místnost"),
    ("time,a,Místnost,Patro\n@12:00,20,hala,1", "--status-column none"),
    ("time,a,Místnost,Stav\n@12:00,20,hala,dobrý", "--status-column Stav --good-status dobrý"),
    # Columns that are not understood, and hold no statuses.
    ("time,a,Déšť,Stav,Uloženo,Jednotka\n@12:00,20,0,OK,@12:05,°C\n@13:00,,0.2,,,", ""),
    ("time,a,Pořadí\n@12:00,20,0" + "".join(f"\n@12:{number:02},,{number}" for number in range(1, 20)), ""),
    (",time,a,id,Room Name,description,Fan 2\n0,@12:00,20,1,hall,cleaned,on", ""),
    ("Date,Start Time,End Time,a\n@,12:00,12:15,20", "--time-column Date --time-column End_Time"),
    ("Date,Time,AM/PM,a\n@,01:00,PM,20",
     f"--time-column Date --time-column Time --time-column AM/PM {BERLIN}"),
    ("date,peak,a\n@,14:30,20", "--time-column date --time-zone=-12:00"),
    ("date,a,id,mac,end\n@,20,1,00:11:22:33:44:55,@00:00", "--time-zone=-12:00"),
    ("time,a,End Time,period\n@,,00:15,AM\n@12:00,20,12:15,PM", ""),
    ("Time,a,Time.1,b\n@12:00,20,@12:00,20", ""),
    ("Time,a,Time.1,b\n@09:00,99,@12:00,20", "--time-column Time.1 --value-column b --ignore-column Time"),
    ("time,a,b,created_at\n@12:00,20,20,@12:05", ""),
    ("time,a,b\n@12:00,20,20,\n@13:00,,,", ""),
    ("Time (UTC),Time (local),a,b\n@12:00,@13:00,20,20", "--time-column Time_(UTC)"),
    ("time,a,Vítr\n@12:00,20,6.000", ""),
    ("time,a,End Time\n@00:00,,00:15\n@12:00,20,12:15", ""),
    ("time,a,b\n@11:00,,\n@12:00,20.0,20.0,", ""),
    ("time,a,b\n@11:00\n@12:00,20,20,", ""),
    ("time,a,b,n\n@11:00,,,\n@12:00,20.0,20,15,", ""),
    # Ordinary remarks.
    ("Temperature unit: °C\nAll times UTC\nExported 2024-02-05T10:00:00Z\ntime,a,b\n@12:00,20,20", ""),
    ("Time zone: Europe/Berlin\nExported: 2024-02-05 10:00 CET\ntime,a\n@13:00,20", ""),
    ("Building: F\nThermocouple type,K\nHeight: 2 m\nWing: WEST\nUnit: AHU1\ntime,a\n@12:00,20", ""),
    ("(c) 2024\nTime Range: 00:00:00 - 23:59:59\nOpen 08:00-17:00\nPower (kW)\ntime,a\n@12:00,20", ""),
    ("Timestamps are interval ending\nLocation: Central Plant\ntime,a\n@12:00,20", ""),
    ("x: outside, °F\ntime,a,b,x\n@12:00,20,20,68", ""),
    ("time,a,b,x (°F),Q1,Q2,zone,holiday,WeekStatus,air quality,\n"
     "@12:00,20,20,68,1,2,WEST,F,Weekday,bad,", ""),
    ("time,Local Time,created,a\n@12:00,@13:00,@13:00+01:00,20", ""),
    ("time,a,b,x,x_status\n@12:00,20,20,99,fault", ""),
    ("time,sensor,metric,value,metric_unit\n@12:00,a,t,68,°F", ""),
    ("time,sensor,value,unit,setpoint,setpoint_unit\n@12:00,a,20,°C,68,°F", ""),
    ("time,sensor,value,unit\n@12:00,a,68,°F\n@12:00,b,20,", ""),
    ("time,a,b,x (°F),y,fan status,battery status\n@12:00,20,20,,68 °F,0,bad", ""),
    ("Start time: 08:00:00-17:00:00\nMin: -1000\nAir handling unit: North\ntime,a\n@12:00,20", ""),
    ("time,a,b\nTS,°C,°F\n,Min,Avg\n@12:00,20,68", "")])
def test_it_is_read_right(site: Cluster, text: str, options: str) -> None:
    noon, done = send(site, text, options)
    saved = [line for line in done.stdout.splitlines() if line.endswith(",saved")]
    assert done.returncode == 0 and saved, done.stderr
    assert done.stdout.count("refused:") == text.count("ok,99,fault"), done.stdout
    assert all(line.startswith(f"{noon},") for line in saved), done.stdout
    wait_until(lambda: sum(row["count"] for row in site.results("--from", noon)) == len(saved), "the results")
    assert {row["mean"] for row in site.results("--from", noon) if row["count"]} == {20}


WIDE = "\ntime,a,b\n@12:00,68,68"
UNITS = [
    *(line + WIDE for line in (
        ",Unit:,°F", "\tUnit: °F", "Temperature unit: °F", "Scale;F", "Einheit: K", "Temp (F)", "a: °F",
        "Degrees Fahrenheit", "Unit: °C\nProbe b reads °F", "Units: imperial", "a: north\nValues in °F",
        "Temperature Units=Fahrenheit", "TempScale=F", "<unit>F</unit>", "Temperature units: imperial")),
    "time,sensor,value,description\n@12:00,a,68,Zone temp (°F)",
    "time,a,b,(all in °F)\n@12:00,68,68,",
    "time,a,b,Unit\n@12:00,68,68,°F\n@13:00,68,68,",
    "time,sensor,value\n@12:00,a,68 °F\n@13:00,a,68",
    ",°F,°C,count\ntime,a,b,n\n@12:00,68,20,3",
    "Unit: °F\n0,a,68",
    "Unit: °C\nUnit: °F\ntime,a,b,unit\n@12:00,68,68,",
    "time,a,b,Einheit\n@12:00,68,68,F",
    "time,a,,b,\n@12:00,68,°F,20,°C",
    "time,a,b,Unit: °F\n@12:00,68,68,",
    "time,a,Unit1,b,Unit2\n@12:00,20,°C,20,°C\n@13:00,68,°F,20,°C",
    "time,sensor,value,setpoint,setpoint_unit\n@12:00,a,20,68,°F",
    "time,a (°F),b\n,°C,°C\n@12:00,68,20",
    "time,a,b\n,°C,°C\n,°F,°F\n@12:00,68,68"]
STATUSES = [
    *(f"time,a,b,{title}\n@12:00,20,20,ok\n@13:00,20,99,fault"
      for title in ("Status 2", "QC Flag", "b_qc_flag", "Temperature status", "", "Unnamed: 3",
                    "Logger Status")),
    "time,a,Status,b,note,Status\n@12:00,20,ok,99,north,fault",
    # In any language.
    *(f"time,a,{title}\n@12:00,20,{good}\n@13:00,99,{bad}" for title, good, bad in (
        ("Stav", "", "chyba"), ("Stav", "OK", "E12"), ("Stav", "0", "3 (chyba)"), ("Stav", "192", "24"),
        ("a_stav", "1.0", "0.0"), ("Temperaturfehler", "0", "1"), ("Gültig", "true", "false"),
        ("状態", "正常", "異常"), ("S", "", "F"), ("", "", "*"), ("Logger status", "ok", "chyba"))),
    "time,a,Stav\n@12:00,99,2.000000\n@13:00,20,0.000000",
    "time,sensor,value,Stav\n@12:00,a,99,chyba"]
ZONES = [
    *(line + WIDE for line in (
        "# Site time zone: Europe/Berlin\n# All timestamps are in UTC",
        "Site,Time Zone\nHall,America/New_York",
        "Time zone: Europe/Berlin, but all times UTC", "Time zone: Europe/London\nLogged in UTC",
        "All times are EST", "All times are Berlin", "Times are local", "Clock,GMT-5", "Offset from UTC: -5",
        "Zone:CET.", "Site: Hall (America/New_York)", "Exported 2024-02-05T10:00:00+01:00", "Eastern Time",
        "Offset: +0100", "Clock: UTC + 1", "Times: cet", "Berlin time",
        "Exported 2024-02-05 10:00:00-05:00")),
    "time,tz,a\n@13:00,CET,20\n@14:00,,20",
    "Local Time,a\n@13:00,20", "local_timestamp,a\n@13:00,20",
    "time,gmt_offset,a\n@13:00,3600,20", "time,tz_cd,a\n@07:00,EST,20",
    "time,where,a\n@13:00,Europe/Berlin,20",
    "time,offset,a\n@13:00,+01:00,20", "time,a\nlocal,°C\n@13:00,20", "time,a\n,°C\nCST,Avg\n@13:00,20",
    "Time zone: UTC\ntime,a\nCET,°C\n@13:00,20"]
SPLIT_NUMBERS = ["time,a,b\n@12:00,21,18\n@13:00,21,5,", "time,a,b\n@12:00,21,5,\n@13:00,21,18",
                 "time,sensor,value,comment,\n@12:00,a,20,,\n@13:00,a,1,234,,"]
TIMES = [
    *(f"date,{title},a\n@,{cell},20" for title, cell in (
        ("Start Time", "14:30"), ("Time of Day", "1430"), ("Hour", "14"), ("Uhrzeit", "0:30"), ("", "14:30"),
        ("created_at", "@14:30"), ("last_updated", "@14:30"))),
    "Date,Start Time,a\n@00:00:00,14:30,20",
    "date,ts,sensor,value\n2024-01-05,1704465000,a,20", "date,epoch_ms,a\n2024-01-05,1704465000000,20",
    "date,Stunde,a\n@,13,20\n@,14,20",
    "date,interval,sensor,value\n@00:00,1,a,20\n@00:00,1,b,20\n@00:00,2,a,20",
    *(f"{titles}\n@12:00,20,@14:45,20" for titles in (
        "Time,a,Time.1,b", "Time,x,Time2,b", "time,a,b_time,b", "Timestamp,a,Time,b",
        "time,a,Čas,b", "time,a,,b")),
    "a,Time,b,Zeit\n20,@12:00,20,@14:45", "time,a,b,b_time\n@12:00,20,20,@14:45",
    "round,a,round.1,b\n0,20,1,20",
    "Date,Time,AM/PM,a\n@,02:30,PM,20", "Date,Time,,a\n@,12:30,AM,20", "Date,Time,a\n@,,20"]


@pytest.mark.parametrize("text, cure", [*((text, "--time-column") for text in TIMES),
                                        *((text, "needs quotes") for text in SPLIT_NUMBERS),
                                        *((text, "--unit") for text in UNITS),
                                        *((text, "title") for text in STATUSES),
                                        *((text, "--time-zone") for text in ZONES)])
def test_what_is_not_used_stops_the_file(site: Cluster, text: str, cure: str) -> None:
    _, done = send(site, text, "")
    assert (done.returncode, done.stdout) == (1, "") and cure in done.stderr, done.stderr


def test_a_blank_time_of_day_is_not_midnight(site: Cluster) -> None:
    noon, done = send(site, "Date,Time,a\n@,,99\n@,12:00,20", "")
    assert done.stdout.split()[1:] == ["-1,a,refused:bad_time", f"{noon},a,saved"]


def test_a_date_may_be_in_three_columns(site: Cluster) -> None:
    day = date(2023, 11, 6) + timedelta(next(DAYS))
    _, done = send(site, f"d,m,y,a\n{day:%d,%b,%Y},20", "--time-column d --time-column m --time-column y")
    assert done.stdout.endswith(",a,saved\n"), done.stderr


def test_one_status_column_that_is_named_does_not_hide_another(site: Cluster) -> None:
    _, done = send(site, "time,a,a_stav,b,b_stav\n@12:00,20,ok,99,chyba", "--status-column a_stav")
    assert (done.returncode, done.stdout) == (1, "") and "b_stav" in done.stderr, done.stderr


def test_a_stream_stops_at_a_status_that_is_not_understood(site: Cluster) -> None:
    day = date(2023, 11, 6) + timedelta(next(DAYS))
    done = stream(site, f"time,a,Stav\n{day} 12:00,20,\n", f"{day} 13:00,99,chyba\n")
    assert done.returncode == 1 and done.stdout.count("saved") <= 1 and "chyba" in done.stderr, done.stderr


@pytest.mark.parametrize("text", [
    "time,hall,Qualität\n2024-01-01 12:00,99,bad\n", "time,hall,Qualité\n2024-01-01 12:00,99,mauvaise\n",
    "Temp/F\ntime,hall\n2024-01-01 12:00,68\n", "time,utc,hall\n2024-01-01 13:00,+1,20\n"])
def test_what_a_file_says_in_other_words_stops_it(clusters: Clusters, text: str) -> None:
    done = hourly(clusters).run("send", "-", stdin=text, check=False)
    assert done.returncode == 1 and "saved" not in done.stdout
