"""`grove send` and `grove import`, against real processes."""
import json
import queue
import random
import subprocess
import threading
import time
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path

from clusters import Clusters
from harness import GROVE, Cluster, Json, grove, sensor_names, small_campus


class Stream:
    """`grove send -`, with its input held open."""

    def __init__(self, cluster: Cluster, header: str = "round,sensor,value") -> None:
        self.process = subprocess.Popen([str(GROVE), "send", "-", "--dir", str(cluster.dir)], text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.lines: queue.Queue[str] = queue.Queue()
        threading.Thread(target=self.read, daemon=True).start()
        assert self.say(header, answers=1) == {"round,sensor,verdict"}

    def __enter__(self) -> "Stream":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def read(self) -> None:
        for line in self.process.stdout or ():
            self.lines.put(line.strip())

    def say(self, *rows: str, answers: int = -1) -> set[str]:
        assert self.process.stdin
        print(*rows, sep="\n", file=self.process.stdin, flush=True)
        return self.hear(len(rows) if answers < 0 else answers)

    def hear(self, answers: int) -> set[str]:
        return {self.lines.get(timeout=30) for _ in range(answers)}

    def finish(self) -> tuple[int, str]:
        assert self.process.stdin and self.process.stderr
        self.process.stdin.close()
        return self.process.wait(30), self.process.stderr.read()


def send_text(cluster: Cluster, text: str, *options: object) -> "subprocess.CompletedProcess[str]":
    file = cluster.campus_file.with_suffix(".csv")
    file.write_bytes(text.encode())
    return cluster.run("send", file, *options, check=False)


def verdicts(done: "subprocess.CompletedProcess[str]") -> list[str]:
    assert done.returncode == 0, done.stderr
    assert done.stdout.startswith("round,sensor,verdict\n")
    return sorted(done.stdout.splitlines()[1:])


def sums(cluster: Cluster, last_round: int) -> dict[tuple[int, str], tuple[int, str]]:
    return {(row["round"], row["group"]["floor"]): (row["count"], row["sum"])
            for row in cluster.final_results(last_round) if row["count"]}


def one_floor(sensors: int = 2, **fields: object) -> Json:
    return {**small_campus(1, sensors), **fields}


def test_a_shuffled_file_with_gaps_comes_back_exact(cluster: Cluster) -> None:
    chance = random.Random(1)
    readings = [(number, name, Decimal(chance.randint(-4000, 12500)) / 100)
                for number in [*range(3000), 50_000] for name in sensor_names(cluster.campus())
                if chance.random() < 0.9]
    chance.shuffle(readings)
    done = send_text(cluster, "round,sensor,value\n" + "".join(f"{r},{s},{v}\n" for r, s, v in readings))
    assert verdicts(done) == sorted(f"{number},{name},saved" for number, name, _ in readings)
    expected: dict[tuple[int, str], list[Decimal]] = {}
    for number, name, value in readings:
        expected.setdefault((number, name[1]), []).append(value)
    assert {(row["round"], row["group"]["floor"]):
            (row["count"], Decimal(row["sum"]), Decimal(row["sum_squares"]))
            for row in cluster.final_results(50_000) if row["count"]} == {
        key: (len(values), sum(values), sum(v * v for v in values)) for key, values in expected.items()}


def test_bad_readings_are_refused_by_reason_and_harm_no_other(clusters: Clusters) -> None:
    campus = one_floor()
    campus["metrics"][0]["error_codes"] = [85]
    cluster = clusters.up(campus)
    done = send_text(cluster, "round,sensor,value\n0,f1-t.0,NaN\n0,f1-t.1,1\n0,f1-t.1,2\n0,=x,1\n"
                              f"{10**18},f1-t.0,1\n1,f1-t.0,-3276.8\n1,f1-t.1,85\n2,f1-t.0,3\n2,f1-t.1,\n")
    assert verdicts(done) == sorted([
        "0,f1-t.0,refused:not_a_number", "0,f1-t.1,saved", "0,f1-t.1,refused:duplicate",
        "0,'=x,refused:unknown_sensor", f"{10**18},f1-t.0,refused:beyond_horizon",
        "1,f1-t.0,refused:out_of_range", "1,f1-t.1,refused:error_code", "2,f1-t.0,saved",
        "2,f1-t.1,refused:not_a_number"])
    assert "2 of 9 readings saved" in done.stderr and "2 refused:not_a_number" in done.stderr
    assert "line 7 has the first refused:out_of_range" in done.stderr
    assert sums(cluster, 2) == {(0, "1"): (1, "1.00"), (2, "1"): (1, "3.00")}
    again = cluster.send([(1, "f1-t.0", 5), (3, "f1-t.0", 5)])
    assert again == {(1, "f1-t.0"): "refused:late", (3, "f1-t.0"): "saved"}


def test_a_broken_file_sends_nothing(clusters: Clusters) -> None:
    cluster = clusters.up(one_floor())
    done = send_text(cluster, "round,sensor,value\n0,f1-t.0,1\n1,f1-t.0,2,5\n")
    assert (done.returncode, done.stdout) == (1, "")
    assert "line 3: the row has 4 cells" in done.stderr
    assert verdicts(send_text(cluster, "round,sensor,value\n")) == []
    cluster.send_and_check(range(2))


def test_an_old_spreadsheet_export_is_replayed_from_round_zero(clusters: Clusters) -> None:
    cluster = clusters.up(one_floor())
    done = send_text(cluster, "\ufeffHouse, January\r\n\r\nDate;Weather;F1-T.0 (°C);f1-t.1\r\n"
                              "12/01/2016 23:40;rain;1,5;2,25\r\n;;;\r\n13/01/2016 00:10;;;4\r\n"
                              "12/01/2016 23:50;fog;3;\r\n", "--replay")
    assert verdicts(done) == ["0,f1-t.0,saved", "0,f1-t.1,saved", "1,f1-t.0,saved", "3,f1-t.1,saved"]
    assert "--origin 2016-01-12T23:40:00Z --interval 600" in done.stderr and '"Weather"' in done.stderr
    later = send_text(cluster, "time,f1-t.0\n2016-01-13 00:30,7\n", "--origin", "2016-01-12T23:40:00Z",
                      "--interval", 600)
    assert verdicts(later) == ["5,f1-t.0,saved"]
    assert sums(cluster, 5) == {(0, "1"): (2, "3.75"), (1, "1"): (1, "3.00"), (3, "1"): (1, "4.00"),
                                (5, "1"): (1, "7.00")}


def test_present_times_follow_the_clock_and_a_day_ahead_is_refused(clusters: Clusters) -> None:
    cluster = clusters.up(one_floor(1, round_ms=1000))
    now = datetime.now(timezone.utc)
    rows = [f"{(now + timedelta(seconds=ahead)).isoformat()},1\n" for ahead in (-3600, 1, 3, 86400)]
    heard = sorted((int(line.split(",")[0]), line.split(",")[2])
                   for line in verdicts(send_text(cluster, "time,f1-t.0\n" + "".join(rows))))
    assert [verdict for _, verdict in heard] == ["refused:late", "saved", "saved", "refused:beyond_horizon"]
    assert [number - heard[1][0] for number, _ in heard] == [-3601, 0, 2, 86399]


def test_typed_rows_are_answered_and_leave_the_round_open_for_others(clusters: Clusters) -> None:
    cluster = clusters.up(one_floor(12))
    names = sensor_names(cluster.campus())
    with Stream(cluster) as stream:
        assert stream.say("0,nobody,1") == {"0,nobody,refused:unknown_sensor"}
        for name in names:
            assert stream.say(f"0,{name},1") == {f"0,{name},saved"}
        assert sums(cluster, 0) == {(0, "1"): (12, "12.00")}
        for name in names[:2]:
            assert stream.say(f"1,{name},2") == {f"1,{name},saved"}
        assert stream.say("1,f1-t.0,9") == {"1,f1-t.0,refused:duplicate"}
        assert stream.say(f"{10**18},f1-t.0,9") == {f"{10**18},f1-t.0,refused:beyond_horizon"}
        assert stream.say("2,f1-t.5,3") == {"2,f1-t.5,saved"}
        assert stream.say("1,f1-t.6,3") == {"1,f1-t.6,refused:late"}
        stream.say("3,f1-t.5,4", "Total,,", answers=0)
        assert stream.hear(1) == {"3,f1-t.5,saved"}
        status, notes = stream.finish()
    assert status == 1 and 'line 22: the round "Total"' in notes
    assert sums(cluster, 3) == {(0, "1"): (12, "12.00"), (1, "1"): (2, "4.00"), (2, "1"): (1, "3.00"),
                                (3, "1"): (1, "4.00")}


def test_a_sensor_that_joins_a_stream_late_is_not_overtaken(cluster: Cluster) -> None:
    cluster.send_and_check(range(1))  # After this goodbye, no round waits for anyone.
    with Stream(cluster) as stream:
        assert stream.say("1,f1-t.0,1") == {"1,f1-t.0,saved"}
        rows = [f"{number},{name}" for number in range(2, 50) for name in ("f1-t.0", "f3-t.1")]
        assert stream.say(*(f"{row},1" for row in rows)) == {f"{row},saved" for row in rows}
        assert stream.finish()[0] == 0


def test_a_segment_with_no_path_holds_back_no_other(clusters: Clusters) -> None:
    campus = small_campus()
    campus["segments"][1]["relays"] = ["f2"]
    cluster = clusters.up(campus)
    cluster.fault("kill", "f2")
    rows = [f"{number},{name}" for number in range(20) for name in sensor_names(campus)]
    with Stream(cluster) as stream:
        reachable = {f"{row},saved" for row in rows if "f2" not in row}
        assert stream.say(*(f"{row},1" for row in rows), answers=len(reachable)) == reachable
        cluster.run("start", "f2")
        assert stream.hear(40) == {f"{row},saved" for row in rows if "f2" in row}
        assert stream.finish()[0] == 0
    assert sum(count for count, _ in sums(cluster, 19).values()) == len(rows)


def test_rate_paces_the_rounds_and_a_stopped_deployment_is_named(clusters: Clusters) -> None:
    cluster = clusters.up(one_floor(1))
    started = time.monotonic()
    heard = cluster.send([(number, "f1-t.0", 1) for number in range(11)], "--rate", 10)
    assert list(heard.values()) == ["saved"] * 11
    assert time.monotonic() - started >= 1
    cluster.down()
    done = send_text(cluster, "round,sensor,value\n11,f1-t.0,1\n", "--connect-timeout", 0.3)
    assert done.returncode == 1 and "nothing was sent" in done.stderr


def test_imported_and_generated_campuses_run(clusters: Clusters, tmp_path: Path) -> None:
    (tmp_path / "points.csv").write_text("Point;Type;Relay;Floor;Min;Max;Step\n"
                                         "Hall A;power;Süd 1;1;0;100;0,5\nHall B;Power;Nord;2\n")
    (tmp_path / "links.csv").write_text("from,to,speed\nSüd 1,collector,1 Gbps\nNord,süd 1,10\n")
    imported = grove("import", tmp_path / "points.csv", tmp_path / "links.csv", "--group-by", "floor")
    generated = grove("generate", "--relays", 4, "--sensors", 30, "--group-by", "tenant")
    for made in (imported, generated):
        clusters.up(json.loads(made.stdout)).send_and_check(range(3))
