"""CI's runner, with stages that are made up for the purpose."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from harness import PATIENCE

RUNNER = Path(__file__).resolve().parents[2] / ".ci"
PROGRAM = """
import sys, main
from stages import *
STAGES.clear()
STAGES.update({stages})
sys.exit(main.main(list(STAGES)))
"""


class Runner(unittest.TestCase):
    def play(self, stages):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="weir-test-")))
        (self.folder / ".ci").symlink_to(RUNNER)
        run = subprocess.run([sys.executable, "-Bc", PROGRAM.format(stages=stages)], cwd=self.folder, env=os.environ | {"PYTHONPATH": RUNNER},
                             capture_output=True, text=True, timeout=PATIENCE, start_new_session=True)
        self.output = run.stdout
        return run.returncode, run.stdout.splitlines()[-1]

    def test_a_failure_is_named_keeps_its_log_and_fails_what_needs_it(self):
        stages = "a=one(filler, 'sh', '-c', 'echo why; exit 3'), b=one(filler, 'true', needs=['a']), c=one(filler, 'true')"
        self.assertEqual(self.play(stages), (1, "1 passed, 2 failed"))
        self.assertIn("a: exit status 3; see build/ci/a.log", self.output)
        self.assertEqual((self.folder / "build/ci/a.log").read_text(), "why\n")

    def test_a_test_may_be_left_out_only_under_a_sanitizer_and_for_its_sake(self):
        for stage, reason, status in ("unit", "needs root", 1), ("unit", "a sanitizer", 1), ("asan_unit", "needs root", 1), ("asan_unit", "a sanitizer", 0):
            for line in f"test (Case.test) ... skipped {reason}", f"file.cpp:1: Skipped\n{reason}":
                self.assertEqual(self.play(f"{stage}=one(filler, 'echo', {line!r})")[0], status, (stage, line))

    def test_a_stage_without_jobs_fails(self):
        self.assertEqual(self.play("a=Stage([], lambda name: [])"), (1, "0 passed, 1 failed"))

    def test_timed_jobs_take_no_more_than_the_cores_and_have_networks_of_their_own(self):
        self.assertEqual(self.play("a=Stage([], lambda name: [timed(f'a/{n}', 'sh', '-c', 'readlink /proc/self/ns/net; sleep 0.3', cores=len(CORES))"
                                   " for n in range(len(CORES) // LANE_CORES + 2)])")[0], 0)
        spans = [[float(word) for word in line.split()[1:3]] for line in (self.folder / "build/ci/times.txt").read_text().splitlines()[1:]]
        self.assertGreaterEqual(max(began for began, _ in spans) + 0.1, min(began + seconds for began, seconds in spans))
        self.assertNotEqual((self.folder / "build/ci/a/0.log").read_text().strip(), os.readlink("/proc/self/ns/net"))


if __name__ == "__main__":
    unittest.main()
