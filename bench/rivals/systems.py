"""How each system is started and loaded. A rival is told it has one core, where it does most for each core."""
import contextlib
import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

from traces import audit

HERE = Path(__file__).resolve().parent
BUILD = HERE.parents[1] / "build"
ACTIVEMQ = Path("/usr/share/activemq")


@contextlib.contextmanager
def running(command, is_ready, folder, **environment):
    with open(folder / "log", "w") as log:
        process = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log, env=os.environ | environment)
    try:
        while not is_ready():
            if process.poll() is not None:
                sys.exit(f"{command} did not start:\n{(folder / 'log').read_text()}")
            time.sleep(0.1)
        yield process.pid
    finally:
        process.terminate()
        process.wait()


def listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def activemq(layout, trace, folder, meter):
    broker = ["java", "-XX:ActiveProcessorCount=1", "-Xms2g", "-Xmx2g", "-XX:+UseTransparentHugePages",
              f"-Dactivemq.home={ACTIVEMQ}", f"-Dactivemq.base={folder}", "-jar", ACTIVEMQ / "bin/activemq.jar",
              "start", f"xbean:file:{HERE}/activemq.xml"]
    with running(broker, lambda: listening(14616), folder) as pid:
        started = meter.run([pid], ["java", "-XX:ActiveProcessorCount=4", "-cp", ACTIVEMQ / "lib/*",
                                    HERE / "ActiveMqLoad.java", trace, folder / "deliveries", layout])
    return {"started_unix": float(started)} | audit(trace, folder / "deliveries")


def nats(connections, trace, folder, meter):
    broker = ["/usr/sbin/nats-server", "--addr", "127.0.0.1", "--port", "14222"]
    with running(broker, lambda: listening(14222), folder, GOMAXPROCS="1", GOGC="400") as pid:
        started, messages = meter.run([pid], [BUILD / "bench/rivals/nats_load", trace, folder / "deliveries",
                                              connections]).split()
    return {"started_unix": float(started), "messages": int(messages)} | audit(trace, folder / "deliveries")


def weir(brokers, connections, trace, folder, meter):
    cluster = folder / "cluster" / "cluster.json"
    up = [BUILD / "weir", "up", "--dir", cluster.parent, "--brokers", str(brokers), "--sites", "1"]
    with running(up, cluster.exists, folder) as pid:
        report = json.loads(meter.run(family_of(pid), [
            BUILD / "weir", "bench", "--cluster", cluster, "--trace", trace, "--connections", connections,
            "--threads", "4", "--quantum-us", "10000", "--check-all", "--json", "--quiet"]))
    return {"started_unix": report["started_unix"], "events": report["events_acked"],
            "changes": report["changes_acked"], "deliveries": report["deliveries"],
            "p50_ms": report["delivery_ms"]["p50"], "p99_ms": report["delivery_ms"]["p99"],
            "max_ms": report["delivery_ms"]["max"], "client_lateness_p99_ms": report["generator"]["lateness_ms"]["p99"],
            "wrong": report["wrong"] | {"refused": report["refused"]}}


def family_of(pid):
    """The process and its children: for `weir up`, the brokers and etcd."""
    return [pid, *map(int, subprocess.check_output(["pgrep", "-P", str(pid)]).split())]
