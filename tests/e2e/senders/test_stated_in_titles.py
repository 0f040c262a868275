"""What a column's title states is used, by `grove send` and by a second `grove import`."""
import json
from pathlib import Path

import pytest

from clusters import Clusters
from harness import Cluster, Json, grove
from site_steps import campus_of


@pytest.fixture(scope="module")
def site(module_clusters: Clusters) -> Cluster:
    """A round is an hour of 2024."""
    return module_clusters.up(campus_of({"bus": ["a"]}, 3_600_000, origin="2024-01-01T00:00:00Z"),
                              "--replicas", 1)


@pytest.mark.parametrize("text, day", [
    ("Date (MM.DD.YYYY),Time,a\n03.05.2024,10:00,20", 64),
    ("Date (MM/DD/YY),a\n03/06/24,20", 65),
    ("Time (dd/mm/yyyy hh:mm),a\n07/03/2024 10:00,20", 66),
    ("Date (JJ/MM/AAAA),a\n08/03/2024,20", 67),
    ("Date (JJ.MM.TT),a\n24.03.09,20", 68),
    ("Date (%m-%d-%Y),a\n03-10-2024,20", 69),
    ("Date format: MM.DD.YYYY\ndate,a\n03.11.2024,20", 70),
    ("date,a\nMM.DD.YYYY,°C\n03.12.2024,20", 71),
    ("Date (JJ/MM/YY),a\n13/03/24,20", 72),
    ("Date (JJ/MM/YYYY),a\n14/03/2024,20", 73),
    # A spreadsheet has written these dates anew.
    ("Date (MM/DD/YYYY),a\n01.04.2024,20", 91),
    ("Date (YYYY.MM.DD),a\n23.04.24,20", 113),
    ("Calibrated (MM.DD.YYYY): 01.20.2024\ndate,a\n03.05.2024,20", 123)])
def test_a_stated_date_format_is_used(site: Cluster, tmp_path: Path, text: str, day: int) -> None:
    (tmp_path / "rows.csv").write_text(text + "\n")
    hour = 24 * day + 10 * ("10:00" in text)
    assert site.run("send", tmp_path / "rows.csv").stdout.splitlines()[1:] == [f"{hour},a,saved"]


@pytest.mark.parametrize("line, date, day", [("Firmware version: YY.MM.DD", "14.06.24", 165),
                                             ("YY.MM.DD", "15.06.24", 166),
                                             ("File names: log_MM.DD.YYYY", "01.07.2024", 182)])
def test_a_format_that_may_be_of_something_else_dates_no_row(site: Cluster, tmp_path: Path, line: str,
                                                             date: str, day: int) -> None:
    (tmp_path / "rows.csv").write_text(f"{line}\ndate,a\n{date},20\n")
    asked = site.run("send", tmp_path / "rows.csv", check=False)
    assert asked.returncode != 0 and "--dates" in asked.stderr
    told = site.run("send", tmp_path / "rows.csv", "--dates", "day-first")
    assert told.stdout.splitlines()[1:] == [f"{24 * day},a,saved"]


def imported(folder: Path, points: str) -> Json:
    (folder / "links.csv").write_text("a,b,mbps\nr1,collector,100\n")
    (folder / "points.csv").write_text(points + "\n")
    grove("import", folder / "points.csv", folder / "links.csv", "--round-ms", 1000, "-o", folder / "c.json")
    return json.loads((folder / "c.json").read_text())


def test_another_import_takes_the_unit_in_its_titles(tmp_path: Path) -> None:
    imported(tmp_path, "sensor,metric,relay,min (°C),max (°C),resolution\nhall,t,r1,-40,125,0.01")
    campus = imported(tmp_path, "sensor,metric,relay,min (°F),max (°F),resolution\nhall,t,r1,-40,257,0.01")
    assert campus["metrics"][0]["unit"] == "°F"
    campus = imported(tmp_path, "sensor,metric,relay,min,max,resolution\nhall,t,r1,-40,257,0.01")
    assert campus["metrics"][0]["unit"] == "°F"


@pytest.mark.parametrize("unit, titles", [("°C", "min,max,resolution (K)"), ("%", "min (°C),max,resolution")])
def test_a_title_gives_no_other_quantity_and_a_step_no_unit(tmp_path: Path, unit: str, titles: str) -> None:
    imported(tmp_path, f"sensor,metric,relay,min,max,resolution,unit\nhall,t,r1,0,99,1,{unit}")
    with pytest.raises(AssertionError, match="column unit"):
        imported(tmp_path, f"sensor,metric,relay,{titles}\nhall,t,r1,0,99,1")


def test_another_import_keeps_no_error_codes_in_a_former_unit(tmp_path: Path) -> None:
    titles = "sensor,metric,relay,min,max,resolution,unit"
    imported(tmp_path, f"{titles},error_codes\nhall,t,r1,-40,125,0.01,°C,85")
    assert imported(tmp_path, f"{titles}\nhall,t,r1,-40,99,0.01,°C")["metrics"][0]["error_codes"] == [85]
    with pytest.raises(AssertionError, match="column error_codes"):
        imported(tmp_path, f"{titles}\nhall,t,r1,-40,257,0.01,°F")
    campus = imported(tmp_path, f"{titles},error_codes\nhall,t,r1,-40,257,0.01,°F,185")
    assert campus["metrics"][0]["error_codes"] == [185]


def test_another_import_changes_a_count_only_by_its_column(tmp_path: Path) -> None:
    def count_after(title: str, cell: str) -> object:
        campus = imported(tmp_path, f"sensor,metric,relay,min,max,resolution{title}\nhall,t,r1,0,9,1{cell}")
        return campus["segments"][0]["sensors"][0].get("count")
    assert [count_after(",count", ",24"), count_after("", ""), count_after(",count", ",")] == [24, 24, None]
