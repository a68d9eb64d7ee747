"""One queue for all of CI's jobs, which knows the cores that each needs (journal/ci-in-one-queue.md).

Brokers that wait for a processor take each other for dead. So a job that depends on the clock is *timed*: it starts only when its share of
the cores is free, in namespaces and a session of its own. Every other job is *filler*, and gets only the time that those leave.
"""

import contextlib
import math
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
from real_cluster import network  # noqa: E402

CORES = sorted(os.sched_getaffinity(0))
LANE_CORES = 16  # A broker that sees fewer would start too few threads for the sanitizers to watch.
FILLER_PER_CORE = 1.5  # A build leaves its cores idle while it begins and ends.
FILLER_WEIGHT_PER_CORE = 1 / 64


@dataclass(frozen=True)
class Job:
    name: str
    command: Sequence[str]
    cores: float = 1
    seconds: float = 0  # The longest start first.
    is_timed: bool = False


@dataclass
class Lane:
    """Cores that some jobs share."""

    cores: list[int]
    capacity: float
    load: float = 0

    def has_room_for(self, job: Job) -> bool:
        return self.load + job.cores <= self.capacity or self.load == 0


@dataclass(frozen=True)
class Outcome:
    job: Job
    status: int
    began: float
    seconds: float
    processor_seconds: float


def weigh_session(weight: float) -> None:
    """Linux shares the processors among sessions first, and heeds a process's own priority only within its session. The usual weight is 1."""
    nice = -round(math.log(weight, 1.25))
    with contextlib.suppress(OSError):  # A kernel may lack these groups, and only root may raise a weight.
        Path("/proc/self/autogroup").write_text(str(nice))


def enter(job: Job, lane: Lane) -> None:
    """Runs in the job's process, before its command."""
    os.sched_setaffinity(0, lane.cores)
    if job.is_timed:
        os.setsid()
        weigh_session(min(max(job.cores, 1), 4))
    else:
        os.setpgid(0, 0)
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))


def isolated(command: Sequence[str]) -> list[str]:
    """The shell stays as process 1, to reap orphans."""
    return [*network.container(), "sh", "-c", 'PATH=$PATH:/usr/sbin ip link set lo up && "$@"; exit', "sh", *command]


class Scheduler:
    def __init__(self, logs: Path) -> None:
        count = max(1, len(CORES) // LANE_CORES)
        parts = [CORES[index * len(CORES) // count:(index + 1) * len(CORES) // count] for index in range(count)]
        self._lanes = {True: [Lane(part, len(part)) for part in parts], False: [Lane(CORES, FILLER_PER_CORE * len(CORES))]}
        self._logs, self._began = logs, time.monotonic()
        self._waiting: list[Job] = []
        self._running: dict[int, tuple[subprocess.Popen[bytes], Job, Lane, float]] = {}
        weigh_session(len(CORES) * FILLER_WEIGHT_PER_CORE)  # All filler stays in this session.

    def now(self) -> float:
        return time.monotonic() - self._began

    def log_of(self, job: Job) -> Path:
        return self._logs / f"{job.name}.log"

    def add(self, jobs: list[Job]) -> None:
        self._waiting = sorted(self._waiting + jobs, key=lambda job: -job.seconds)

    def run(self) -> Iterator[Outcome]:
        """Yields each job's outcome as it ends. The caller may add jobs meanwhile."""
        try:
            while self._waiting or self._running:
                for is_timed, lanes in self._lanes.items():
                    self._fill(lanes, [job for job in self._waiting if job.is_timed == is_timed])
                yield self._await_one()
        finally:
            for pid, (_, job, _, _) in self._running.items():
                print(f"stopped  {job.name}")
                os.killpg(pid, signal.SIGKILL if job.is_timed else signal.SIGTERM)

    def _fill(self, lanes: list[Lane], jobs: list[Job]) -> None:
        """No job overtakes another, since small ones would keep a large one waiting for ever."""
        for job in jobs:
            lane = min(lanes, key=lambda lane: lane.load)
            if not lane.has_room_for(job):
                return
            self._start(job, lane)

    def _start(self, job: Job, lane: Lane) -> None:
        self.log_of(job).parent.mkdir(parents=True, exist_ok=True)
        with self.log_of(job).open("w") as log:
            process = subprocess.Popen(isolated(job.command) if job.is_timed else job.command, stdin=subprocess.DEVNULL,
                                       stdout=log, stderr=log, preexec_fn=lambda: enter(job, lane))
        self._waiting.remove(job)
        self._running[process.pid] = process, job, lane, self.now()
        lane.load += job.cores

    def _await_one(self) -> Outcome:
        pid, status, usage = os.wait4(-1, 0)
        process, job, lane, began = self._running.pop(pid)
        process.returncode = os.waitstatus_to_exitcode(status)
        lane.load = round(lane.load - job.cores, 6)
        return Outcome(job, process.returncode, began, self.now() - began, usage.ru_utime + usage.ru_stime)
