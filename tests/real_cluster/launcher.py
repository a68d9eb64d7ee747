"""Plans, founds, starts, kills and restarts the brokers and etcd members of one cluster."""

import contextlib
import json
import math
import os
import signal
import ssl
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from .processes import is_running, poll, sh

Node = dict[str, Any]  # A broker's or an etcd member's entry in cluster.json.
Process = subprocess.Popen[str]


def spawn(*command: object, **options: Any) -> Process:
    return subprocess.Popen([str(word) for word in command], stdin=subprocess.DEVNULL, text=True, **options)


class Launcher:
    """There are two ways to a running cluster: up(), or else plan(), start() for each node, and init().

    `folder` holds the plan. Every process that stays running is started by `spawn`. Leaving a `with` block calls stop().
    """

    def __init__(self, weir: str | Path, folder: str | Path, logs: Path | None = None, spawn: Callable[..., Process] = spawn) -> None:
        self.weir, self.folder, self.spawn = weir, Path(folder), spawn
        self.logs = logs or self.folder / "logs"
        self.description, self.ca = self.folder / "cluster.json", self.folder / "tls" / "ca.pem"
        self.brokers: dict[str, Node] = {}
        self.etcd: dict[str, Node] = {}
        self.nodes: dict[str, Node] = {}
        self.children: dict[str, Process] = {}  # The newest that start() made for each name.
        self.supervisor: Process | None = None  # `weir up`.

    def __enter__(self) -> "Launcher":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    # ---- The whole cluster ----

    def up(self, *options: object, limit: float = math.inf, **streams: Any) -> None:
        """Starts the cluster with `weir up`, or resumes it."""
        self.description.unlink(missing_ok=True)
        self.supervisor = supervisor = self.spawn(self.weir, "up", "--dir", self.folder, *options, **streams)
        if not poll(lambda: self.description.exists() or supervisor.poll() is not None, limit):
            raise RuntimeError(f"weir up wrote no cluster.json in {limit} s")
        if supervisor.poll() is not None:
            raise RuntimeError(f"weir up ended with status {supervisor.returncode}")
        self.describe()

    def plan(self, inventory: Path, *options: object) -> None:
        self._run("plan", inventory, "--out", self.folder, *options)
        self.describe()

    def init(self, *options: object, limit: float | None = None) -> str:
        """Founds a planned cluster, whose nodes have been started. Returns what `weir init` printed."""
        return self._run("init", "--plan", self.folder, *options, limit=limit)

    def _run(self, verb: str, *arguments: object, limit: float | None = None) -> str:
        result = sh(self.weir, verb, *arguments, timeout=limit)
        if result.returncode:
            raise RuntimeError(f"weir {verb} failed: {result.stderr}")
        return result.stdout

    def describe(self) -> None:
        described = json.loads(self.description.read_text())
        self.brokers, self.etcd = ({node["name"]: node for node in described[kind]} for kind in ("brokers", "etcd"))
        self.nodes = self.brokers | self.etcd

    def stop(self, how: int = signal.SIGTERM) -> None:
        processes = [*filter(None, [self.supervisor]), *self.children.values()]
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait()

    # ---- Credentials ----

    def operator(self) -> dict[str, str]:
        """The environment in which `weir` acts as the operator of a secure cluster."""
        return {"WEIR_CA": str(self.ca), "WEIR_CREDENTIAL": (self.folder / "private" / "operator.credential").read_text().strip()}

    def add_load_tenant(self) -> dict[str, str]:
        """Returns the environment of one tenant without quotas, which stands for all firms."""
        server = next(iter(self.brokers.values()))["client"]
        command = [self.weir, "tenant", "add", "load", "--server", server, "--rights", "publish,subscribe,administer,public-names",
                   *(f"--max-{quota}=0" for quota in ("connections", "sessions", "filter-bytes", "filter-work", "lookups"))]
        operator = os.environ | self.operator()
        credential = subprocess.check_output(command, env=operator, text=True, stderr=subprocess.DEVNULL)
        return operator | {"WEIR_CREDENTIAL": credential.strip()}

    def etcd_tls(self) -> ssl.SSLContext | None:
        """For a client of etcd. None if etcd has no TLS."""
        if not (files := json.loads(self.description.read_text()).get("etcd_tls")):
            return None
        context = ssl.create_default_context(cafile=files["ca"])
        context.load_cert_chain(files["certificate"], files["key"])
        return context

    # ---- Single nodes ----

    def log(self, name: str) -> Path:
        return self.logs / f"{name}.log"

    def start(self, name: str, command: Sequence[object] = (), **options: Any) -> Process:
        """Runs the node's own command, unless it is given another. The output is added to its log."""
        with open(self.log(name), "a") as log:
            process = self.spawn(*command or self.nodes[name]["command"], stdout=log, stderr=log, **options)
        self.children[name], self.nodes[name]["pid"] = process, process.pid
        return process

    def is_up(self, name: str) -> bool:
        if child := self.children.get(name):
            return child.poll() is None
        return is_running(self.nodes[name]["pid"])

    def send(self, how: int, *names: str) -> None:
        """A node that has ended is passed over."""
        for name in names:
            if child := self.children.get(name):
                child.send_signal(how)
            else:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(self.nodes[name]["pid"], how)

    def kill(self, *names: str, limit: float, step: float = 0.02) -> bool:
        """Kills them all at once, and looks every `step` seconds. Returns whether they had ended within `limit`."""
        self.send(signal.SIGKILL, *names)
        return poll(lambda: not any(map(self.is_up, names)), limit, step)
