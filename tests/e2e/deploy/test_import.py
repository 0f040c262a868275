"""grove import: addresses, timing, calibration, and a new import into a campus file that has been edited."""
import json
from pathlib import Path

import pytest

from clusters import Clusters
from harness import Json, grove

POINTS = ("sensor,metric,relay,floor,min,max,resolution\n"
          "t1,temperature,f1,1,-40,125,0.010\nt2,temperature,f2,2,,,\n")
LINKS = "a,b,mbps\nf1,hq,100\nf2,hq,10\n"


def run_import(folder: Path, *lists: str, options: str = "") -> str:
    """Returns its complaints."""
    files = [folder / f"{index}.csv" for index in range(len(lists))]
    for file, text in zip(files, lists):
        file.write_text(text)
    return grove("import", *files, *options.split(), "-o", folder / "campus.json", check=False).stderr


def campus_in(folder: Path) -> Json:
    return json.loads((folder / "campus.json").read_text())


def test_addresses_come_from_either_list(tmp_path: Path) -> None:
    links = "From;To;Speed;From address;To address\nf1;hq;100;10.0.1.1;db1 db2\nf2;hq;10;;\n"
    machines = ("Name,Host,Segments,Options\nF2,[fd00::2]:7500,,\nHQ-3,db3,,\n"
                "hall,gate,f1-*; f2-bus,--mqtt mqtt://broker --topic 'my site/#'\n")
    assert run_import(tmp_path, POINTS, links, machines, options="--collector hq --round-ms 100") == ""
    assert campus_in(tmp_path)["addresses"] == {"f1": "10.0.1.1", "f2": "[fd00::2]:7500",
                                                "hq-1": "db1", "hq-2": "db2", "hq-3": "db3"}
    assert campus_in(tmp_path)["gateways"] == [
        {"name": "hall", "host": "gate", "segments": ["f1-*", "f2-bus"],
         "options": ["--mqtt", "mqtt://broker", "--topic", "my site/#"]}]
    grove("init", tmp_path / "campus.json", "--dir", tmp_path / "site")
    assert len(list(tmp_path.glob("site/bundles/*.bundle"))) == 6

    first = (tmp_path / "campus.json").read_text()
    assert run_import(tmp_path, POINTS, links, machines) == ""
    assert (tmp_path / "campus.json").read_text() == first


@pytest.mark.parametrize("rows, cause", [
    ("f1,a\nf1,b", 'line 3: the address of "f1" is "b" here, but "a" before'),
    ("f7,a", '"f7" is no replica'),
    ("f1,", "has no address"),
    ("f1,a b", "more than one address"),
])
def test_a_wrong_machine_is_named(tmp_path: Path, rows: str, cause: str) -> None:
    assert cause in run_import(tmp_path, POINTS, LINKS, f"name,address\n{rows}\n", options="--collector hq")


def test_a_new_import_keeps_what_the_lists_do_not_say(tmp_path: Path) -> None:
    run_import(tmp_path, POINTS, LINKS, options="--collector hq --group-by floor --round-ms 1000 --name site")
    edited: Json = {**campus_in(tmp_path), "retention_s": 86400, "x-owner": {"phone": [1, None]},
                    "addresses": {"hq-1": "db", "f1": "a", "f2": "b"},
                    "gateways": [{"name": "g", "host": "h", "segments": ["*"], "options": []}]}
    edited["metrics"][0].update(unit="degC", error_codes=[85])
    edited["links"][0]["x-cable"] = "C7"
    edited["segments"][0].update(mbps=2, relays=["f1", "f2"], tags={"floor": "1", "wing": "east"})
    edited["segments"][1]["sensors"][0]["x-serial"] = "A1"
    (tmp_path / "campus.json").write_text("// Ours.\n" + json.dumps(edited))
    assert "campus.json~" in run_import(tmp_path, POINTS, LINKS)
    assert campus_in(tmp_path) == edited and (tmp_path / "campus.json~").read_text().startswith("// Ours.")

    points = POINTS.replace("f1,1", "f1,7").replace("f2,2", "f3,3").replace("\n", ",error_codes\n", 1)
    assert run_import(tmp_path, points, "a,b,mbps\nhq,f1,50\nf3,hq,10\n", options="--grace-s 5") == ""
    campus = campus_in(tmp_path)
    assert (campus["round_ms"], campus["grace_s"]) == (1000, 5)
    assert campus["addresses"] == {"hq-1": "db", "f1": "a"}
    assert "error_codes" not in campus["metrics"][0]
    assert campus["links"][0] == {"a": "hq", "b": "f1", "mbps": 50, "x-cable": "C7"}
    assert [(one["relays"], one["mbps"], one["tags"]) for one in campus["segments"]] == [
        (["f1"], 2, {"floor": "7", "wing": "east"}), (["f3"], 10, {"floor": "3"})]
    assert campus["segments"][1]["sensors"][0]["x-serial"] == "A1"


def test_an_import_overwrites_no_other_file(tmp_path: Path) -> None:
    (tmp_path / "campus.json").write_text("My notes")
    assert "mend it or remove it" in run_import(tmp_path, POINTS, LINKS, options="--collector hq")
    assert (tmp_path / "campus.json").read_text() == "My notes"


def sensors_in(folder: Path) -> dict[str, Json]:
    return {sensor.pop("name"): sensor for one in campus_in(folder)["segments"] for sensor in one["sensors"]}


def test_rooms_that_report_at_different_rates_weigh_the_same(clusters: Clusters, tmp_path: Path) -> None:
    points = ("sensor,metric,relay,min,max,resolution,Update interval (min)\n"
              "often,t,f1,0,50,0.1,1\nseldom,t,f2,,,,\n")
    said = run_import(tmp_path, points, LINKS, options="--collector hq --period 10min --origin 2024-01-01")
    campus = campus_in(tmp_path)
    assert "60000 ms" in said and (campus["round_ms"], campus["grace_s"]) == (60_000, 120)
    site = clusters.up(campus, "--replicas", 1)
    rows = [f"2024-03-01 08:{minute:02},30,{'' if minute % 10 else 15}\n" for minute in range(60)]
    site.run("send", "-", stdin="time,often,seldom\n" + "".join(rows))
    hour = site.results("--since", "2024-03-01T08:00:00Z", "--until", "2024-03-01T09:00:00Z",
                        "--window", "all")
    assert [(row["count"], row["mean"]) for row in hour] == [(120, 22.5)]


def test_the_length_of_rounds_is_never_settled_or_changed_without_a_word(tmp_path: Path) -> None:
    assert "rounds last 25 ms" in run_import(tmp_path, POINTS, LINKS, options="--collector hq")
    assert "give --round-ms 5000" in run_import(tmp_path, POINTS, LINKS, options="--period 5")
    assert "round_ms" not in campus_in(tmp_path) and sensors_in(tmp_path)["t2"]["hold_s"] == 15
    assert "--period must be" in run_import(tmp_path, POINTS, LINKS, options="--period 1,5")
    assert "--origin must be" in run_import(tmp_path, POINTS, LINKS, options="--origin 01/02/2024")


def test_each_point_has_its_own_unit_scale_and_offset(clusters: Clusters, tmp_path: Path) -> None:
    points = ("sensor;metric;relay;Unit;Scale;Offset;min;max;resolution\n"
              "f;t;f1;°F;0,1;-2\nc;t;f1;°C;;0,5;-40;125;0,01\nplain;t;f2\n")
    assert run_import(tmp_path, points, LINKS, options="--collector hq --round-ms 1000") == ""
    site = clusters.up(campus_in(tmp_path), "--replicas", 1)
    site.send([(0, "f", 700), (1, "c", 21), (2, "plain", 22)])
    assert [row["mean"] for row in site.final_results(2)] == [20, 21.5, 22]

    edited = campus_in(tmp_path)
    edited["segments"][1]["sensors"][0]["unit"] = "K"
    (tmp_path / "campus.json").write_text(json.dumps(edited))
    assert run_import(tmp_path, points.replace("°F;0,1;-2", "°C;;"), LINKS) == ""
    assert sensors_in(tmp_path) == {"f": {"metric": "t"}, "c": {"metric": "t", "offset": 0.5},
                                    "plain": {"metric": "t", "unit": "K"}}
    assert "must give theirs" in run_import(tmp_path, points.replace("°C", "") + "k;t;f1;K\n", LINKS)


def test_a_modbus_list_keeps_its_slave_ids_factors_and_polls(tmp_path: Path) -> None:
    points = ("sensor,metric,relay,min,max,resolution,modbus_host,modbus_register,modbus_type,Slave ID,scale,"
              "modbus_poll_s\na,t,f1,0,9,1,meter,30001,int16,7,0.1,2\nb,t,f1,,,,meter,30002,int16,8,,60\n")
    said = run_import(tmp_path, points, LINKS, options="--collector hq")
    assert '"Slave ID" is read as modbus_unit_id' in said
    assert campus_in(tmp_path)["round_ms"] == 2000
    assert [(one["tags"]["modbus_unit_id"], one.get("scale"), one.get("hold_s"))
            for one in sensors_in(tmp_path).values()] == [("7", 0.1, None), ("8", None, 180)]


@pytest.mark.parametrize("title, meant", [("Scale Factor", "scale"), ("gain", "scale"), ("UoM", "unit"),
                                          ("cal_offset", "offset"), ("slave_id", "modbus_unit_id"),
                                          ("Scan rate", "period"), ("Byte order", "modbus_order")])
def test_a_tag_that_sounds_like_a_setting_is_named(tmp_path: Path, title: str, meant: str) -> None:
    said = run_import(tmp_path, POINTS.replace("floor", title), LINKS, options="--collector hq")
    assert f'"{title}" is only a tag, and changes no reading. If it means "{meant}"' in said


def test_a_new_import_keeps_the_spelling_and_the_settings(tmp_path: Path) -> None:
    header = "sensor,metric,relay,wing,min,max,resolution\n"
    points = "caf\u00e9,heat,f1,East,-40,125,0.01\nhall,heat,f2,West\nHALL,heat,f2,West\n"
    run_import(tmp_path, header + points, LINKS, options="--collector hq --round-ms 100")
    campus = campus_in(tmp_path)
    campus["metrics"][0]["extremes"] = True
    for segment in campus["segments"]:
        for scale, sensor in enumerate(segment["sensors"], 2):
            sensor["scale"] = scale
    (tmp_path / "campus.json").write_text(json.dumps(campus))
    points = "Cafe\u0301,Heat,F1,EAST,-40,125,0.01\nhall,heat,f2,west\nHall,heat,f2,west\n"
    run_import(tmp_path, header + points, LINKS.replace("f1", "F1"))
    assert campus_in(tmp_path) == campus


def test_a_new_import_takes_back_only_the_units_that_the_list_gave(tmp_path: Path) -> None:
    points = ("sensor,metric,relay,unit,min,max,step\nfirst,t,f1,degC,0,99,1\n"
              "swapped,t,f2,degF\nset,t,f2,degF\n")
    assert run_import(tmp_path, points, LINKS, options="--collector hq --round-ms 1000") == ""
    edited = campus_in(tmp_path)
    edited["segments"][0]["sensors"][0]["unit"] = edited["segments"][1]["sensors"][1]["unit"] = "K"
    (tmp_path / "campus.json").write_text(json.dumps(edited))
    for _ in range(2):
        assert run_import(tmp_path, points.replace("degF", ""), LINKS) == ""
        assert sensors_in(tmp_path) == {"first": {"metric": "t", "unit": "K"}, "swapped": {"metric": "t"},
                                        "set": {"metric": "t", "unit": "K"}}


def test_a_row_that_gains_limits_takes_back_its_unit(tmp_path: Path) -> None:
    points = "sensor,metric,relay,unit,min,max,step\nfirst,t,f1,degC,0,99,1\nswapped,t,f2,degF\n"
    assert run_import(tmp_path, points, LINKS, options="--collector hq --round-ms 1000") == ""
    assert run_import(tmp_path, points.replace("degF", "degC,0,99,1"), LINKS) == ""
    assert sensors_in(tmp_path) == {"first": {"metric": "t"}, "swapped": {"metric": "t"}}


def test_a_new_import_tells_megawatts_from_milliwatts(tmp_path: Path) -> None:
    points = ("sensor,metric,relay,unit,min,max,step,modbus_host,modbus_register,modbus_type,modbus_scale\n"
              "m,power,f1,kW,0,9999,1,meter,40001,int16,1 mW\n")
    for text in points, points.replace("mW", "MW"):
        run_import(tmp_path, text, LINKS, options="--collector hq --round-ms 1000")
    assert campus_in(tmp_path)["segments"][0]["tags"]["modbus_scale"] == "1 MW"


def test_a_column_updates_its_tag_in_any_letter_case(tmp_path: Path) -> None:
    run_import(tmp_path, POINTS, LINKS, options="--collector hq --round-ms 1000 --group-by floor")
    file = tmp_path / "campus.json"
    file.write_text(file.read_text().replace('"floor"', '"Floor"'))
    assert run_import(tmp_path, POINTS.replace("f1,1", "f1,7"), LINKS) == ""
    assert campus_in(tmp_path)["group_by"] == ["Floor"]
    assert [one["tags"] for one in campus_in(tmp_path)["segments"]] == [{"Floor": "7"}, {"Floor": "2"}]


def meter_list(unit: str, period: str = "15 min", more: tuple[str, str, str] = ("", "", "")) -> str:
    rows = ("sensor,metric,relay,unit,min,max,resolution,period", f"main,used,f1,{unit},0,1000,1,{period}",
            "hall,t,f2,degC,0,50,1,1 min")
    return "".join(row + end + "\n" for row, end in zip(rows, more))


def holds_in(folder: Path) -> list[int]:
    return [sensor["hold_s"] for sensor in sensors_in(folder).values()]


@pytest.mark.parametrize("unit", ["kWh", "m3", "gal", "kg", "mm", "kvarh", "pulses"])
def test_what_may_be_an_amount_is_held_only_on_the_users_word(tmp_path: Path, unit: str) -> None:
    assert "--hold-amounts no" in run_import(tmp_path, meter_list(unit), LINKS, options="--collector hq")
    assert not (tmp_path / "campus.json").exists()
    for answer, hold in ("yes", 2700), ("no", 0):
        run_import(tmp_path, meter_list(unit), LINKS, options=f"--collector hq --hold-amounts {answer}")
        assert holds_in(tmp_path) == [hold, 180]
    run_import(tmp_path, meter_list(unit, more=(",Hold (min)", ",20", ",0")), LINKS)
    assert holds_in(tmp_path) == [1200, 0]
    assert "counts once" in run_import(tmp_path, meter_list(unit, "1 min"), LINKS)
    assert holds_in(tmp_path) == [0, 180]


def test_a_unit_that_only_the_campus_file_has_is_asked_about_too(tmp_path: Path) -> None:
    run_import(tmp_path, meter_list("kWh"), LINKS, options="--collector hq --hold-amounts no")
    table = [line.split(",") for line in meter_list("kWh").splitlines()]
    unit = table[0].index("unit")
    without_units = "".join(",".join(row[:unit] + row[unit + 1:]) + "\n" for row in table)
    assert "--hold-amounts no" in run_import(tmp_path, without_units, LINKS)
    assert holds_in(tmp_path) == [0, 180]


def test_a_level_is_held_and_the_import_says_so(tmp_path: Path) -> None:
    assert "are held" in run_import(tmp_path, meter_list("kW"), LINKS, options="--collector hq")
    assert holds_in(tmp_path) == [2700, 180]


@pytest.mark.parametrize("zone", ["Australia/Adelaide", "Asia/Kolkata", "Asia/Kathmandu", "Asia/Tokyo"])
def test_midnight_counts_in_its_own_day(clusters: Clusters, tmp_path: Path, zone: str) -> None:
    points = f"sensor,metric,relay,min,max,resolution,period,hold_s,time_zone\nm,e,f1,0,999,1,1 h,0,{zone}\n"
    said = run_import(tmp_path, points, LINKS, options="--collector hq --round-ms 3600000")
    assert (zone in said) == (zone != "Asia/Tokyo") != (tmp_path / "campus.json").exists()
    run_import(tmp_path, points, LINKS, options="--collector hq --origin 2024-06-01")
    site = clusters.up(campus_in(tmp_path), "--replicas", 1)
    rows = [f"2024-06-0{day} {hour:02}:00,m,{1 if hour else 100 * day}\n"
            for day in (3, 4) for hour in range(24)]
    site.run("send", "-", "--time-zone", zone, stdin="time,sensor,value\n" + "".join(rows))
    assert [row["sum"] for row in site.results("--window", "1d", "--time-zone", zone)] == ["323", "423"]
