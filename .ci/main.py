"""Runs the stages that are named, or else the usual ones, and reports. `.ci/run` starts it."""

import re
import shutil
import signal
import sys
import traceback

from scheduler import CORES, LANE_CORES, Outcome, Scheduler
from stages import HAS_REFEREE, LARGE, LOGS, NEED_A_LANE, REFEREE, STAGES

# How GoogleTest, unittest, the audit and the promise check say that they have left something out.
SKIP = re.compile(r": Skipped\n.*|\.\.\. skipped .*|: skipped, .*|[A-Z ]+ IS NOT CHECKED.*|\] 0 tests from 0 test suites|Ran 0 tests")
FAILED_TEST = re.compile(r"\[  FAILED  \].*|^(?:FAIL|ERROR|FAILED|BROKEN)\b.*|^SUMMARY: .*", re.MULTILINE)


def with_needs(names: list[str]) -> list[str]:
    return [stage for name in names for stage in [*with_needs(list(STAGES[name].needs)), name]]


def choose(words: list[str]) -> list[str]:
    """`end_to_end` stands for `end_to_end.upgrades` too. `usual` and `large` together are all the stages."""
    groups = {"large": LARGE, "usual": [name for name in STAGES if name.partition(".")[0] not in LARGE]}
    chosen = {name for word in words for name in groups.get(word, [word])}
    if unknown := chosen - set(STAGES):
        sys.exit(f"There is no stage {' or '.join(unknown)}. Name `usual`, `large` or any of these: {' '.join(STAGES)}")
    return list(dict.fromkeys(with_needs([name for name in STAGES if name in chosen or name.partition(".")[0] in chosen])))


def fault_in(outcome: Outcome, output: str) -> str:
    """A test may be skipped only under a sanitizer, and for its sake."""
    if outcome.status:
        return f"exit status {outcome.status}"
    is_sanitized = outcome.job.name.startswith(("asan_", "tsan_"))
    skips = [skip for skip in SKIP.findall(output) if not (is_sanitized and "sanitizer" in skip.lower())]
    return f"it left out a test: {' '.join(skips[0].split())}" if skips else ""


class Run:
    def __init__(self, stages: list[str]) -> None:
        self.scheduler = Scheduler(LOGS)
        self.unstarted = stages
        self.passed_stages: set[str] = set()
        self.stage_of: dict[str, str] = {}  # Of each job that has not passed.
        self.outcomes: dict[str, list[Outcome]] = {stage: [] for stage in stages}
        self.failures: list[str] = []
        self.causes: list[str] = []  # They are repeated at the end, since a service may show only that.

    def start_ready_stages(self) -> None:
        for stage in [stage for stage in self.unstarted if self.passed_stages.issuperset(STAGES[stage].needs)]:
            self.unstarted.remove(stage)
            try:
                jobs = STAGES[stage].jobs(stage)
                assert jobs, "it has no jobs"
            except Exception:
                traceback.print_exc()
                self.failures.append(f"{stage}: its jobs could not be listed")
                continue
            self.stage_of |= {job.name: stage for job in jobs}
            self.scheduler.add(jobs)

    def judge(self, outcome: Outcome) -> None:
        name, log = outcome.job.name, self.scheduler.log_of(outcome.job)
        stage, output = self.stage_of[name], log.read_text(errors="replace")
        with (LOGS / "times.txt").open("a") as times:
            print(name, *(f"{figure:.1f}" for figure in (outcome.began, outcome.seconds, outcome.processor_seconds, outcome.job.cores)), file=times)
        if fault := fault_in(outcome, output):
            self.failures.append(f"{name}: {fault}; see {log}")
            lines = [*output.splitlines()[-40:], *list(dict.fromkeys(FAILED_TEST.findall(output)))[:20]]
            print(f"FAILED   {self.failures[-1]}", *(f"    {line[:500]}" for line in lines), sep="\n")
            self.causes += [f"{name}:", *(f"    {line[:300]}" for line in output.splitlines()[-14:] if line.strip("-= "))]
            return
        shutil.rmtree(LOGS / name, ignore_errors=True)  # The logs of a case's brokers.
        del self.stage_of[name]
        outcomes = self.outcomes[stage]
        outcomes.append(outcome)
        if stage not in self.stage_of.values():
            self.passed_stages.add(stage)
            print(f"ok       {stage:26} {len(outcomes):4} jobs, from second {min(each.began for each in outcomes):4.0f} to {self.scheduler.now():4.0f},",
                  f"{sum(each.processor_seconds for each in outcomes) / 60:5.1f} minutes of processor time")

    def play(self) -> int:
        self.start_ready_stages()
        for outcome in self.scheduler.run():
            self.judge(outcome)
            self.start_ready_stages()
        self.failures += [f"{stage}: a stage that it needs has failed" for stage in self.unstarted]
        print(*self.causes, f"finished in {self.scheduler.now():.0f} s", *(f"FAILED   {failure}" for failure in self.failures), sep="\n")
        print(f"{sum(map(len, self.outcomes.values()))} passed, {len(self.failures)} failed")
        return 1 if self.failures else 0


def main(words: list[str]) -> int:
    stages = choose(words or ["usual"])
    if len(CORES) < LANE_CORES and (too_large := [stage for stage in stages if stage.partition(".")[0] in NEED_A_LANE]):
        sys.exit(f"These stages need {LANE_CORES} cores, and there are only {len(CORES)}: {' '.join(too_large)}")
    if not words:
        print(f"These stages are not run, since they need a larger machine: {' '.join(LARGE)}. `.ci/run large` runs them.")
    if not words and not HAS_REFEREE:
        print(f"The referee is not run, since there is no {REFEREE.parents[1]}. REFEREE may name it.")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("interrupted"))
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)
    (LOGS / "times.txt").write_text("# job, start, seconds, seconds of processor time, cores set aside\n")
    return Run(stages).play()


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
