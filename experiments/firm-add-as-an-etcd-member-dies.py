#!/usr/bin/python3 -B
"""Kills one etcd member of three, and adds firms at once. Exits 1 if any command failed, although etcd kept its majority.

    unshare --net experiments/firm-add-as-an-etcd-member-dies.py
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

WEIR = os.environ.get("WEIR", Path(__file__).resolve().parents[1] / "build" / "weir")
subprocess.run("ip link set lo up".split(), check=True)
failures = 0
for victim in range(3):
    with tempfile.TemporaryDirectory() as folder:
        cluster = subprocess.Popen([WEIR, "up", "--secure", "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            while not Path(folder, "cluster.json").exists():
                time.sleep(0.2)
            described = json.loads(Path(folder, "cluster.json").read_text())
            os.environ.update(WEIR_CA=f"{folder}/tls/ca.pem", WEIR_CREDENTIAL=f"@{folder}/private/operator.credential")
            while subprocess.run([WEIR, "status"], capture_output=True).returncode:
                time.sleep(0.2)
            os.kill(described["etcd"][victim]["pid"], signal.SIGKILL)
            began = time.monotonic()
            commands = {broker["name"]: subprocess.Popen([WEIR, "firm", "add", broker["name"], "--server", broker["client"]],
                                                         stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
                        for broker in described["brokers"]}
            for name, command in commands.items():
                if complaint := command.communicate()[1].strip():
                    failures += 1
                    print(f"member {victim + 1} killed, through {name}, within {time.monotonic() - began:.1f} s: {complaint}")
        finally:
            cluster.terminate()
            cluster.wait()
print(failures, "of 18 commands failed")
sys.exit(bool(failures))
