"""A private network for a cluster, and rules that drop its packets."""

import os
import subprocess
import sys
from collections.abc import Iterable

_MARK = "WEIR_TEST_NAMESPACE"


def unshare(*namespaces: str) -> list[str]:
    """The start of a command that runs as root in a new network namespace, and in those others."""
    return ["unshare", "--net", *namespaces, *(["--map-root-user"] if os.geteuid() else []), "env", f"{_MARK}=1"]


def container() -> list[str]:
    """The same, with mounts and process IDs of its own too. Nothing in it outlives the caller."""
    return ["setpriv", "--pdeathsig", "KILL", *unshare("--mount", "--pid", "--fork", "--kill-child", "--mount-proc")]


def isolate() -> None:
    """Starts this script again in a new network namespace, unless it is in one already."""
    if _MARK not in os.environ:
        os.execvp("unshare", [*unshare(), sys.executable, "-B", *sys.argv])
    bring_up_loopback()


def configure(*command: str, stdin: str = "") -> str:
    """Runs a tool such as ip or nft, and returns its output. It must never be given the machine's own network."""
    assert _MARK in os.environ, "the network may be changed only in a namespace that was made for the purpose"
    tools = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    return subprocess.check_output(command, input=stdin, text=True, env=tools)


def bring_up_loopback(*options: str) -> None:
    configure("ip", "link", "set", "lo", *options, "up")


def between(sources: Iterable[str], targets: Iterable[str]) -> str:
    """The start of a rule for packets from some addresses or subnets to others."""
    return f"ip saddr {{ {', '.join(sources)} }} ip daddr {{ {', '.join(targets)} }}"


def add_rules(table: str, *rules: str) -> None:
    """Applies those nftables rules to every packet as it arrives, after any that the table has."""
    chain = "\n".join(["type filter hook input priority 0", *rules])
    configure("nft", "-f", "-", stdin=f"table ip {table} {{\nchain input {{\n{chain}\n}}\n}}\n")


def delete_rules(table: str) -> None:
    configure("nft", f"delete table ip {table}")
