"""Installs clients/python as its README says, checks its types, and runs python_client/ with it."""

import os
import subprocess
import sys
import unittest
from pathlib import Path

from harness import WEIR

TESTS = Path(__file__).resolve().parent
PACKAGE = TESTS.parents[1] / "clients" / "python"
SCRATCH = Path(WEIR).parent / "python"  # Kept between runs, so that only what has changed is compiled again.
PYTHON = SCRATCH / "venv" / "bin" / "python"


def run(*command, **variables):
    subprocess.run(command, cwd=SCRATCH, env=os.environ | variables, check=True)


class PythonClient(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        SCRATCH.mkdir(exist_ok=True)
        (SCRATCH / "setup.cfg").write_text(f"[build]\nbuild_base={SCRATCH}/build\n[egg_info]\negg_base={SCRATCH}\n")
        run(sys.executable, "-m", "venv", "--clear", "--system-site-packages", "--without-pip", "venv")
        run(PYTHON, "-m", "pip", "install", "--quiet", "--no-index", "--no-build-isolation", PACKAGE,
            DIST_EXTRA_CONFIG=str(SCRATCH / "setup.cfg"))

    def test_types(self):
        run(PYTHON, "-m", "mypy", "--strict", PACKAGE / "weir", PACKAGE / "examples")

    def test_against_a_cluster(self):
        run(PYTHON, "-B", TESTS / "python_client" / "cases.py", "-v", PYTHONPATH=str(TESTS))


if __name__ == "__main__":
    unittest.main()
