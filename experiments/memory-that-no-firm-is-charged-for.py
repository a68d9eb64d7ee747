#!/usr/bin/python3 -B
"""One firm with default quotas subscribes, and leaves. Prints each broker's memory, what the firm is charged, and which
firms were shed.

    unshare --net experiments/memory-that-no-firm-is-charged-for.py [MEMORY_LIMIT] [SESSIONS] [SECONDS]

An honest firm has one small subscription at each broker. No broker fails."""

import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

WEIR = os.environ.get("WEIR", Path(__file__).resolve().parents[1] / "build" / "weir")
limit, sessions, seconds = (sys.argv[1:] + ["512MiB", "4", "40"][len(sys.argv) - 1:])
subprocess.run("ip link set lo up".split(), check=True)
scratch = tempfile.TemporaryDirectory()
folder, started = Path(scratch.name), []


def start(*arguments, **options):
    started.append(subprocess.Popen([WEIR, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options))
    return started[-1]


def weir(*arguments):
    return subprocess.run([WEIR, *arguments], capture_output=True, text=True).stdout.strip()


def watch(title, seconds):
    for _ in range(0, seconds, 5):
        time.sleep(5)
        status = json.loads(weir("status", "--json"))
        gauges = {broker["name"]: broker["report"]["gauges"] for broker in status["brokers"] if broker["up"]}
        print(title, *(f"| {name} {each['memory_used_bytes'] >> 20} MiB, {each['subscriptions']} filters, "
                       f"{each['summary_entries']} summary entries" for name, each in gauges.items()), flush=True)


try:
    start("up", "--secure", "--dir", folder, "--brokers", "3", "--sites", "1", "--set", f"memory_limit={limit}")
    while not (folder / "cluster.json").exists():
        time.sleep(0.2)
    addresses = [broker["client"] for broker in json.loads((folder / "cluster.json").read_text())["brokers"]]
    os.environ.update(WEIR_CA=f"{folder}/tls/ca.pem", WEIR_CREDENTIAL=f"@{folder}/private/operator.credential",
                      WEIR_SERVER=",".join(addresses))
    honest, hostile = weir("firm", "add", "honest"), weir("firm", "add", "hostile")
    for number, address in enumerate(addresses):
        start("sub", "--credential", honest, "--server", address, "--session", f"desk{number}", "level < 30")
    watch("before", 5)
    alternatives = " AND ".join(f"(a{n} = 1 OR b{n} = 1)" for n in range(5))
    attackers = []
    for number in range(int(sessions)):
        (changes := folder / f"changes{number}").write_text("".join(
            json.dumps({"op": "subscribe", "id": id, "filter": f"{alternatives} AND x IN {tuple(random.sample(range(10**6), 1000))}"})
            + "\n" for id in range(100)))
        attackers.append(start("sub", "--credential", hostile, "--server", addresses[0], "--session", f"hoard{number}", "--stdin",
                               "--json", stdin=open(changes)))
    watch("attack", 15)
    print(*(f"{firm['name']} is charged {firm['used'].get('filter_bytes', 0) >> 20} MiB"
            for firm in json.loads(weir("firm", "list", "--json"))["firms"] if firm["name"] == "hostile"))
    for attacker in attackers:
        attacker.kill()
    watch("left  ", int(seconds))
    shed = [(log.stem, *found) for log in sorted((folder / "logs").glob("*.log"))
            for found in re.findall(r"(firm_refused|firm_unloaded) (\w+)", log.read_text())]
    print(*shed, sep="\n")
finally:
    for process in reversed(started):
        process.terminate()
        process.wait()
