"""The manual's procedures for operators, on nodes started from their own folders, while readings flow."""
import json
import shutil
import signal

from clusters import Clusters, Machines
from grove_client import Query, Reader, Receipt, Sender
from harness import own_loopback, sensor_names, small_campus, wait_until, with_addresses


def test_a_replica_moves_and_every_node_restarts_in_turn(clusters: Clusters, machines: Machines) -> None:
    campus = with_addresses(small_campus(floors=2))
    site, names = clusters.prepare(campus), sensor_names(campus)
    site.run("init", site.campus_file)
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)
    site.first_status()
    receipts: list[Receipt] = []

    def keep_sending_until_ready(replicas: list[str]) -> None:
        def is_ready() -> bool:
            receipts.append(sender.send(len(receipts), [1] * len(names)))
            lines = site.run("status", check=False).stdout
            return all(f"replica {number}, leader" in lines or f"replica {number}, follower" in lines
                       for number in replicas) and "of which 0 failed" in lines

        wait_until(is_ready, f"replicas {replicas} and all relays")

    with Sender(site.dir, names) as sender:
        keep_sending_until_ready(["1", "2", "3"])
        machines.processes["3"].kill()
        machines.processes["3"].wait()
        shutil.rmtree(machines.root / "3")
        campus["addresses"]["collector-3"] = own_loopback(9)
        site.campus_file.write_text(json.dumps(campus))
        site.run("apply", site.campus_file)
        machines.start(site.dir / "replicas" / "3")
        for folder in [*site.dir.glob("relays/*"), *site.dir.glob("replicas/[12]")]:
            shutil.copy(folder / "settings.json", machines.root / folder.name)
            machines.processes[folder.name].send_signal(signal.SIGHUP)
        keep_sending_until_ready(["1", "2", "3"])
        wait_until(lambda: "catching up" not in site.run("status").stdout, "the new replica to catch up")

        for node in list(machines.processes):
            machines.restart(node)
            keep_sending_until_ready(["1", "2", "3"])
        sender.flush(60)

    assert all(receipt.unsaved == {} for receipt in receipts)
    for url in site.api_urls():
        reader = Reader(url, token=site.api_token(), authority=site.dir / "keys" / "authority.pem")
        assert [row.count for row in reader.results(Query(group_by=()))] == [len(names)] * len(receipts)
