"""grove import: addresses, and a new import into a campus file that has been edited."""
import json
from pathlib import Path

import pytest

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
    assert run_import(tmp_path, POINTS, links, machines, options="--collector hq") == ""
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
