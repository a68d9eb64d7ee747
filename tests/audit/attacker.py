"""attacker.py ATTACK WEIR SEED ADDRESS...: one tenant does its worst, until this program's input is closed.

It has only the credential in WEIR_CREDENTIAL. Whenever a connection fails it comes back through any broker. Twice a
second it prints counts of what it has done and been told, so that the audit knows when the attack has taken hold."""

import collections
import itertools
import json
import os
import random
import socket
import subprocess
import sys
import threading
import time

import wire
from stomp_client import frame as stomp_frame

ATTACK, WEIR, SEED, *BROKERS = sys.argv[1:]
CA, CREDENTIAL = os.environ["WEIR_CA"], os.environ["WEIR_CREDENTIAL"]
rng, counts = random.Random(SEED), collections.Counter()


def keep_doing(act, *arguments):
    def run():
        while True:
            try:
                act(*arguments)
            except OSError:
                counts["connections lost"] += 1
            time.sleep(0.1)

    threading.Thread(target=run, daemon=True).start()


def connect(address=None):
    return wire.Connection(address or rng.choice(BROKERS), CA, CREDENTIAL, timeout=10)


def port_after(address, steps):
    host, port = address.split(":")
    return host, int(port) + steps


def session(name, broker, changes, lines_to_read=None):
    """`weir sub` follows the session through failovers. It has 50 changes unanswered. Once it has read that many
    lines, it stops reading and confirming."""
    process = subprocess.Popen([WEIR, "sub", "--session", name, "--stdin", "--json", "--server", ",".join([broker, *BROKERS])],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    window = threading.Semaphore(50)

    def write():
        for op, number, selector in changes:
            window.acquire()
            try:
                os.write(process.stdin.fileno(), json.dumps({"op": op, "id": number, "filter": selector}).encode() + b"\n")
            except BrokenPipeError:
                return

    threading.Thread(target=write, daemon=True).start()
    for line in process.stdout:
        if b'"attributes"' in line:
            continue
        message = json.loads(line)
        if message["type"] in ("ack", "error"):
            counts[message.get("code", "changes made")] += 1
            counts["changes answered"] += 1
            window.release()
            if lines_to_read and not (lines_to_read := lines_to_read - 1):
                process.wait()
    process.wait()


def hoard_filters(most=300):
    """Short filters that compile large, all at one broker, and then changed for ever."""
    alternatives = " AND ".join(f"(a{n} = 1 OR b{n} = 1)" for n in range(5))
    selector = lambda: f"{alternatives} AND x IN ({','.join(str(rng.randrange(10**6)) for _ in range(1000))})"
    changes = lambda: (("subscribe", number, selector()) if number < most else ("modify", number % most, selector())
                       for number in itertools.count() if not time.sleep(0.02))
    for number in range(4):
        keep_doing(lambda name: session(name, BROKERS[0], changes()), f"hoard{number}")


def hoard_without_quota():
    """The same, with several times as many filters as a broker has memory for."""
    hoard_filters(1200)


def dear_filters():
    """Patterns that every honest event must be searched for, at three brokers, and changed for ever."""
    selector = lambda: " OR ".join(f"hue LIKE '%{rng.choice('regbl')}_{rng.randrange(10**4)}%'" for _ in range(100))
    changes = lambda: (("subscribe" if number < 40 else "modify", number % 40, selector())
                       for number in itertools.count() if not time.sleep(0.01))
    for number, broker in enumerate(BROKERS[:3]):
        keep_doing(lambda name, broker: session(name, broker, changes()), f"dear{number}", broker)


def never_read():
    """Thousands of subscriptions to every honest event, by native and STOMP clients that then stop reading."""
    changes = lambda: (("subscribe", 2**52 + number, "serial >= 0") for number in range(1000))
    for number in range(8):
        keep_doing(lambda name, broker: session(name, broker, changes(), lines_to_read=1000), f"deaf{number}", BROKERS[number % 2])

    def over_stomp():
        with wire.dial("%s:%d" % port_after(rng.choice(BROKERS[:3]), 1), CA, timeout=10) as stomp:
            stomp.sendall(stomp_frame("CONNECT", {"accept-version": "1.2", "host": "weir", "passcode": CREDENTIAL}))
            for number in range(500):
                stomp.sendall(stomp_frame("SUBSCRIBE", {"id": number, "destination": "/topic/>", "selector": "serial >= 0"}))
            counts["STOMP connections"] += 1
            while True:
                time.sleep(1)
                stomp.sendall(b"\n")

    for _ in range(6):
        keep_doing(over_stomp)


def flood_names():
    """New sessions and publishers, and deletions of sessions that never were. Each costs etcd something."""
    def flood():
        with connect() as connection:
            for first in itertools.count(1, 400):
                asked = {}
                for channel in range(first, first + 200):
                    role, erase = rng.choice([(wire.SUBSCRIBER, False), (wire.SUBSCRIBER, True), (wire.PUBLISHER, False)])
                    asked[channel] = (role, f"n{rng.randrange(10**12)}", 1, erase)
                for _ in connection.open_all(asked):
                    counts["names answered"] += 1

    for _ in range(12):
        keep_doing(flood)


def flood_handshakes():
    """From an address of its own: handshakes, wrong credentials, nonsense and idle sockets, at all four ports."""
    idle = collections.deque(maxlen=600)

    def flood():
        for _ in range(50):
            address = port_after(rng.choice(BROKERS[:3]), rng.randrange(4))
            plain = socket.create_connection(address, timeout=10, source_address=("127.66.0.1", 0))
            counts["calls"] += 1
            if (kind := rng.randrange(3)) == 0:
                idle.append(plain)
            elif kind == 1:
                with plain:
                    plain.sendall(rng.randbytes(2000))
            else:
                with wire.context_for(CA).wrap_socket(plain, server_hostname=address[0]) as secured:
                    secured.sendall(wire.frame(wire.HELLO, b"weir", 2, CREDENTIAL[:-8].encode() + rng.randbytes(4).hex().encode()))

    for _ in range(6):
        keep_doing(flood)


def trespass():
    """Takes and deletes the honest tenants' names, however they may be spelt, and gives an operator's orders. The honest
    clients' records show whether any of them was fenced or deleted."""
    orders = [{"op": "report"}, {"op": "drain", "broker": "a1", "state": "retired"}, {"op": "tenant", "action": "list"},
              {"op": "tenant", "action": "revoke", "name": "acme", "id": ""}, {"op": "rebuild", "replace": 0},
              {"op": "recover", "log": "stream-0", "empty": True}]

    def take_names():
        with connect() as connection:
            for channel in range(1, 39, 2):
                role, stem = rng.choice([(wire.SUBSCRIBER, "desk"), (wire.PUBLISHER, "feed")])
                name = rng.choice(["", "acme/", "zenith/", "../acme/", "/zenith/"]) + f"{stem}{rng.randrange(4)}"
                for _ in connection.open_all({channel: (role, name, rng.randint(1, 2**60), role and rng.random() < 0.5)}):
                    counts["names answered"] += 1

    def give_orders():
        with connect() as connection:
            connection.send(wire.frame(wire.ASK, 1, json.dumps(rng.choice(orders)).encode()))
            kind, body = connection.next(wire.REPLY, wire.ENDED)
            counts["trespasses refused" if kind == wire.ENDED or b'{"error"' in body[:16] else "trespasses allowed"] += 1

    keep_doing(take_names)
    keep_doing(give_orders)


def report():
    while True:
        print(json.dumps(dict(counts)), flush=True)
        time.sleep(0.5)


for act in (hoard_filters, hoard_without_quota, dear_filters, never_read, flood_names, flood_handshakes):
    if act.__name__ == ATTACK:
        act()
trespass()
threading.Thread(target=report, daemon=True).start()
sys.stdin.read()
os._exit(0)
