"""Builds the packages as `make package` does, installs them outside the checkout, and uses each."""

import os
import re
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from client_rules import ClientRules
from harness import PATIENCE, WEIR
from secure_harness import SecureTest

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(WEIR).parent
PROGRAMS = Path(__file__).resolve().parent / "packages"
USE_PYTHON = """
import weir
with weir.Session() as session, weir.Publisher() as publisher:
    session.subscribe(1, "via = 'Python'")
    session.flush(print)
    publisher.publish({"via": "Python"})
    print(session.next_event()["via"])
"""


def run(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, text=True, stdout=subprocess.PIPE, cwd="/", **options).stdout


def built(pattern):
    return max(BUILD.glob(pattern), key=os.path.getmtime)


@unittest.skipIf("san.so" in run("ldd", WEIR), "packages are made without sanitizers")
class Packages(ClientRules, SecureTest):
    @classmethod
    def setUpClass(cls):
        run(ROOT / "packaging" / "build", BUILD)
        cls.root = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="weir-test-")))
        for package in "weir_*_amd64.deb", "libweir-dev_*_amd64.deb":
            run("dpkg-deb", "--extract", built(package), cls.root)
        cls.jar = cls.root / "weir.jar"
        cls.jar.write_bytes(built("weir-*[0-9].jar").read_bytes())
        run("javac", "-Xlint:all,-try", "-Werror", "-cp", cls.jar, "-d", cls.root, PROGRAMS / "Cases.java")
        cls.build_drivers(cls.root, cls.jar, built("weir-*.whl"))

    def use_cluster(self, brokers=2):
        self.up_secure(brokers, 1, "--set", "keep=1h")
        self.await_health()
        self.credential = self.tenant("add", "firm", "--rights", "publish,subscribe")
        servers = ",".join(broker["client"] for broker in self.brokers.values())
        self.enterContext(mock.patch.dict(os.environ, WEIR_CREDENTIAL=self.credential, WEIR_SERVER=servers))

    def java(self, case):
        return "java", "-Xcheck:jni", "-cp", f"{self.jar}:{self.root}", "Cases", case

    def test_the_program_and_the_library(self):
        self.use_cluster()
        usr = self.root / "usr"
        listener = self.listen(self.credential, "", "via IS NOT NULL")
        run(usr / "bin" / "weir", "pub", '{"via": "weir"}', timeout=PATIENCE)
        run("cc", "-std=c11", "-Wall", "-Wpedantic", "-Werror", f"-I{usr}/include", PROGRAMS / "from_c.c", *usr.rglob("libweir.a"),
            "-lstdc++", "-lm", "-lssl", "-lcrypto", "-o", self.folder / "from_c")
        run(self.folder / "from_c", timeout=PATIENCE)
        self.assertEqual(listener.events(2), [{"via": "weir"}, {"via": "C"}])
        run("cmake", "-GNinja", "-S", ROOT / "examples", "-B", self.folder / "examples", f"-DCMAKE_PREFIX_PATH={usr}")
        run("cmake", "--build", self.folder / "examples", "--target", "thermometer")

    def test_the_unit_the_manual_and_the_completion(self):
        share = self.root / "usr" / "share"
        self.assertIn("ExecStart=weir node", (self.root / "usr/lib/systemd/system/weir@.service").read_text())
        self.assertIn('.SS "weir tenant revoke"', (share / "man/man1/weir.1").read_text())
        script = 'source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _weir "$1" "${!#}"; echo "${COMPREPLY[*]}"'
        for typed, offered in ("te", "tenant"), ("tenant rev", "revoke"), ("pub --json --ser", "--server"), ("pub --ca ", ""):
            words = typed.split(" ")
            self.assertEqual(run("bash", "-c", script, share / "bash-completion/completions/weir", WEIR, *words).strip(), offered)

    def test_the_package_depends_on_what_reloading_runs(self):
        program = re.search(r"^ExecReload=(\S+)", (self.root / "usr/lib/systemd/system/weir@.service").read_text(), re.M)[1]
        owner = run("dpkg", "--search", program).split(":")[0]
        self.assertIn(owner, re.split(r"[,\s]+", run("dpkg-deb", "--field", built("weir_*_amd64.deb"), "Depends")))

    def test_the_wheel_and_a_git_url(self):
        self.use_cluster()
        sources = [built("weir-*.whl")] + [f"git+{ROOT.as_uri()}#subdirectory=clients/python"] * (ROOT / ".git").exists()
        for number, source in enumerate(sources):
            target = self.folder / f"python-{number}"
            run(sys.executable, "-m", "pip", "install", "--quiet", "--no-index", "--no-build-isolation", "--target", target, source)
            self.assertEqual(run(sys.executable, "-c", USE_PYTHON, env=os.environ | {"PYTHONPATH": str(target)}, timeout=PATIENCE), "Python\n")

    def test_the_jar(self):
        self.use_cluster()
        output = run("java", "-cp", self.jar, ROOT / "clients/java/examples/Thermometer.java", timeout=PATIENCE)
        self.assertRegex(output, r"^saved as \S+:\d+\ngot 34.5\n$")
        for case in ("values", "refusals", "handlerThatThrows", "cleanCloseRepeatsNothing", "unconfirmedEventsComeAgain",
                     "callbacksChangeFiltersButCannotWait", "standby", "keys", "erasingAfterClosingFails",
                     "handlersPublishWhileTheClientCloses", "handlersHaveTheLoaderOfTheClientsMaker",
                     "futuresPublishBeyondTheWindow", "closingHasATimeLimit", "aFutureMayExitWhileAHookWaits"):
            with self.subTest(case):
                self.assertEqual(run(*self.java(case), timeout=PATIENCE), "")  # -Xcheck:jni prints its warnings there.

    def test_java_gets_each_event_once_and_in_order_through_a_crash(self):
        self.use_cluster(3)
        with self.spawn(*self.java("failover"), stdin=subprocess.PIPE, stdout=subprocess.PIPE) as java:
            self.kill(java.stdout.readline().strip())
            print("killed", file=java.stdin, flush=True)
            self.assertEqual(java.wait(PATIENCE), 0, (self.folder / "processes.log").read_text()[-3000:])


if __name__ == "__main__":
    unittest.main()
