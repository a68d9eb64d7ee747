"""npm's @stomp/stompjs against a running cluster. The tests themselves are in stompjs/."""

import os
import shutil
import subprocess
import unittest
from pathlib import Path

from harness import PATIENCE, WEIR, WeirTest


def installed():
    """A copy of stompjs/ beside the program, with its packages. They are fetched only when the lock file has changed."""
    source, copy = Path(__file__).parent / "stompjs", Path(WEIR).parent / "stompjs"
    wanted, stamp = (source / "package-lock.json").read_text(), copy / "node_modules" / "installed-from"
    shutil.copytree(source, copy, dirs_exist_ok=True)
    if not stamp.exists() or stamp.read_text() != wanted:
        subprocess.run(["npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit"], cwd=copy, check=True)
        stamp.write_text(wanted)
    return copy


class StompJs(WeirTest):
    def test_over_websocket(self):
        folder = installed()
        self.up("--brokers", 2)
        urls = {"WEIR_READER": f"ws://{self.brokers['a1']['stomp']}/", "WEIR_WRITER": f"ws://{self.brokers['b1']['stomp']}/ws"}
        subprocess.run(["node", "websocket.test.js"], cwd=folder, env=os.environ | urls, check=True, timeout=PATIENCE)


if __name__ == "__main__":
    unittest.main()
