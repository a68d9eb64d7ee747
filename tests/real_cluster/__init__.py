"""Runs clusters of real processes for the tests and benchmarks. It judges nothing, and each caller chooses its own time limits."""

from . import network
from .launcher import Launcher, Node
from .processes import CRASH_SIGNS, is_running, poll, sh
from .status import holders, is_healthy, primaries

__all__ = ["CRASH_SIGNS", "Launcher", "Node", "holders", "is_healthy", "is_running", "network", "poll", "primaries", "sh"]
