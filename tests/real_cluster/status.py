"""Asking `weir status`, and reading what it prints with --json."""

from pathlib import Path
from typing import Any

from .processes import sh


def is_healthy(weir: str | Path, servers: str, limit: float) -> bool:
    """False too if there is no answer within `limit` seconds."""
    return sh("timeout", "-s", "KILL", limit, weir, "status", "--server", servers).returncode == 0


def primaries(status: dict[str, Any]) -> list[tuple[int, str, str, str]]:
    """(epoch, log, primary, backup) for each copy that says it is a primary. During a failover, two of one log may."""
    return [(log["epoch"], log["log"], broker["name"], log["partner"]) for broker in status.get("brokers", []) if broker["up"]
            for log in broker["report"].get("logs", []) if log["role"] == "primary"]


def holders(status: dict[str, Any]) -> dict[str, tuple[str, str]]:
    """Each log's primary and backup, in its newest epoch."""
    return {log: (primary, backup) for _, log, primary, backup in sorted(primaries(status))}
