"""Running a command, and waiting for a condition."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

CRASH_SIGNS = ("Sanitizer", "runtime error", "invariant broken", "terminate called")
THREADS_AFTER_STATE = 16  # Where /proc/PID/stat has the number of threads.

Result = TypeVar("Result")


def sh(*command: object, **options: Any) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(word) for word in command], capture_output=True, text=True, **options)


def poll(condition: Callable[[], Result], limit: float, step: float = 0.02) -> Result:
    """Returns the condition's first true result, or a false one after `limit` seconds."""
    deadline = time.monotonic() + limit
    while not (result := condition()) and time.monotonic() <= deadline:
        time.sleep(step)
    return result


def is_running(pid: int) -> bool:
    """A killed process looks dead while its other threads still hold its sockets and locks, so they count too."""
    try:
        state, *fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
        return state != "Z" or int(fields[THREADS_AFTER_STATE]) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False
