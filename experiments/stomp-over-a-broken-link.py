#!/usr/bin/python3 -B
"""A STOMP client stalls while its gateway's host cannot reach the broker that has its session. Exits 1 if so.

On loopback a gateway's own clients call from 127.0.0.1, so a cut by address misses them. Here a2 runs in a group of its
own, and all that it sends to the session's broker is dropped, as between real machines.
As root: unshare --net THIS_FILE
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "tests" / "audit"))
from cluster import Cluster, nft, prepare_network
from headers import StompConnection
from record import Record, Stuck

DURABLE = {"id": 0, "destination": "/topic/>", "activemq.subscriptionName": "desk"}


class Durable(StompConnection):
    def ask(self, command, headers, answer="RECEIPT"):
        super().ask(command, headers | ({"client-id": "web"} if command == "CONNECT" else {}), answer)


def is_delivered(cluster, subscriber):
    subprocess.run([cluster.program, "pub", "--name", "feed", "--server", cluster.servers("c1")], input=b'{"n": 1}\n', check=True)
    try:
        return bool(subscriber.next("MESSAGE"))
    except Stuck:
        return False


with tempfile.TemporaryDirectory() as folder:
    prepare_network()
    cluster = Cluster(ROOT / "build" / "weir", Path(folder), Record(Path(folder) / "record.tsv"), False, [])
    cluster.nodes["a2"]["command"][:0] = ["setpriv", "--regid=4242", "--clear-groups"]
    try:
        cluster.start(*cluster.nodes)
        cluster.await_calm()
        Durable(cluster, "b1", None).ask("SUBSCRIBE", DURABLE)  # The session stays where it was first used.
        (subscriber := Durable(cluster, "a2", None)).ask("SUBSCRIBE", DURABLE)
        [edge] = [broker["name"] for broker in cluster.status()["brokers"] if broker["report"]["gauges"]["subscriptions"]]
        assert is_delivered(cluster, subscriber)
        rule = f"meta skgid 4242 ip daddr {cluster.nodes[edge]['host']} drop"
        nft(f"table ip host {{\nchain out {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n")
        time.sleep(5)
        delivered, status = is_delivered(cluster, subscriber), cluster.status()
        print(f"delivered within a minute: {delivered}; status exits {status['exit']}", status["problems"], status["warnings"])
    finally:
        cluster.close()
sys.exit(not delivered)
