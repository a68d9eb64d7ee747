"""What CI checks. A stage lists its jobs once the stages that it needs have passed."""

import json
import math
import os
import re
import subprocess
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from scheduler import CORES, LANE_CORES, Job

LOGS = Path("build/ci")
COSTS = {name: (float(seconds), float(cores)) for name, seconds, cores in
         (line.split() for line in Path(".ci/costs.txt").read_text().splitlines() if not line.startswith("#"))}
USUAL_SECONDS = 15
HALF = math.ceil(len(CORES) / 2)
FEW = min(4, HALF)
# The seeds are fixed, so that a commit meets the same inputs and faults in every run. SEED=N tries others.
SEED = int(os.environ.get("SEED", 1))
REFEREE = Path(os.environ.get("REFEREE", "../shared/referee/referee"))
HAS_REFEREE = "REFEREE" in os.environ or REFEREE.parents[1].exists()  # It is not part of this repository.
# The unit tests that start threads, and so run under ThreadSanitizer. Of the index's tests, the rest have one thread, and take minutes.
THREADED = dict.fromkeys("accept net disk heap loop workers etcd etcd_launcher client broker_clients edge_filters edge_rounds edge_progress bench "
                         "bench_oracle bench_workload bench_verify bench_measure bench_shards bench_drive".split(), "*") | {"index": "*Threads*"}


@dataclass(frozen=True)
class Stage:
    needs: Sequence[str]
    jobs: Callable[[str], list[Job]]  # It is given the stage's name.


@dataclass(frozen=True)
class Build:
    prefix: str  # Of its stages' names.
    folder: str
    flags: str
    share: float  # The cores of an end-to-end case that costs.txt does not list.

    def make(self, *arguments: str) -> list[str]:
        return ["make", f"BUILD={self.folder}", f"CMAKE_FLAGS=-DWEIR_JOIN_TESTS=ON {self.flags}", *arguments]

    def tests(self, *selection: str) -> Iterator[tuple[str, list[str]]]:
        """The names and commands of the tests that CTest would run."""
        listing = subprocess.check_output(["ctest", "--test-dir", self.folder, "--show-only=json-v1", *selection])
        for test in json.loads(listing)["tests"]:
            properties = {entry["name"]: entry["value"] for entry in test["properties"]}
            yield test["name"], ["env", "-C", properties["WORKING_DIRECTORY"], *properties.get("ENVIRONMENT", []),
                                 "TSAN_OPTIONS=halt_on_error=1", *test["command"]]


# Sanitizers make the compiler warn falsely, so warnings are judged by the release build alone.
RELEASE = Build("", "build", "-DWEIR_WERROR=ON", 0.7)
ASAN = Build("asan_", "build-asan", "-DWEIR_SANITIZE=address,undefined", 1)
TSAN = Build("tsan_", "build-tsan", "-DWEIR_SANITIZE=thread", 1)


def cost_of(name: str, cores: float, seconds: float = USUAL_SECONDS) -> tuple[float, float]:
    seconds, listed_cores = COSTS.get(name.rpartition("/")[2], (seconds, cores))
    return seconds, max(cores, listed_cores)


def filler(name: str, *command: str, cores: int = 1, seconds: float = USUAL_SECONDS) -> Job:
    return Job(name, ["env", f"JOBS={cores}", *command], cores, cost_of(name, cores, seconds)[0])


def timed(name: str, *command: str, cores: float = 1) -> Job:
    seconds, cores = cost_of(name, cores)
    return Job(name, ["timeout", "--verbose", "--foreground", "--signal=INT", "--kill-after=10", "900", *command], cores, seconds, is_timed=True)


def one(kind: Callable[..., Job], *command: str, needs: Sequence[str] = (), cores: int = 1) -> Stage:
    return Stage(needs, lambda name: [kind(name, *command, cores=cores)])


def awaited(rank: int, *command: str, needs: Sequence[str] = (), cores: int = HALF) -> Stage:
    """Filler for which other stages wait. It goes before all the rest, in order of rank."""
    return Stage(needs, lambda name: [filler(name, *command, cores=cores, seconds=1e6 - rank)])


def simulator_tests(build: Build, stage: str) -> list[Job]:
    """They allocate so often that recording each stack is a large part of their cost. They repeat exactly, so a run by hand gives the whole
    stacks of a report. A depth below 2 would turn the search for leaks off."""
    return [filler(f"{stage}/{name}", "env", "ASAN_OPTIONS=malloc_context_size=2", *command, seconds=100 if build is ASAN else 20)
            for name, command in build.tests("-R", "^sim_")]


def unit(stage: str) -> list[Job]:
    command = RELEASE.make("test", f"JOBS={FEW}", "CTEST_FLAGS=-LE end_to_end -E ^sim_ --verbose")
    return [timed(f"{stage}/make_test", *command, cores=FEW), *simulator_tests(RELEASE, stage)]


def asan_unit(stage: str) -> list[Job]:
    return [timed(f"{stage}/{name}", *command) for name, command in ASAN.tests("-LE", "end_to_end", "-E", "^sim_")]


def tsan_unit(stage: str) -> list[Job]:
    tests = TSAN.tests("-R", f"^({'|'.join(THREADED)})$")
    return [timed(f"{stage}/{name}", *command, f"--gtest_filter={THREADED[name]}") for name, command in tests]


def group_of(script: Path) -> str:
    """Some end-to-end cases must wait for more than the program."""
    if script.name == "packages_test.py":
        return ".packages"
    return ".upgrades" if re.search("RELEASE|build-released|release_harness", script.read_text()) else ""


def end_to_end(build: Build) -> dict[str, Stage]:
    folder = f"{build.prefix}end_to_end"

    def cases(stage: str) -> list[Job]:
        scripts = [script.stem.removesuffix("_test") for script in Path("tests/end_to_end").glob("*_test.py") if folder + group_of(script) == stage]
        jobs = []
        for test, command in build.tests("-R", rf"^end_to_end_({'|'.join(scripts)})\."):
            name = f"{folder}/{test.removeprefix('end_to_end_')}"
            jobs.append(timed(name, "env", f"WEIR_TEST_LOGS={LOGS.resolve() / name}", *command, cores=build.share))
        return jobs

    program = f"{build.prefix}program"
    return {folder: Stage([program, "npm"], cases), f"{folder}.upgrades": Stage([program, "released"], cases),
            f"{folder}.packages": Stage([program, "packages"], cases)}


def simulation(stage: str) -> list[Job]:
    jobs = [filler(f"{stage}/keys_7710931", "build/weir_sim", "--keys", "--seed", "7710931")]
    for mode, count in ("", 1000), ("sites", 200), ("forks", 100), ("keys", 300), ("days", 150):
        for first in range((SEED - 1) * count + 1, SEED * count, 25):
            command = f"build/weir_sim -j1 --seeds {first}..{first + 24} {mode and '--' + mode}"
            jobs.append(filler(f"{stage}/{mode or 'plain'}_{first}", *command.split()))
    return jobs


def fuzz(stage: str) -> list[Job]:
    names = re.findall(r"^weir_fuzzer\((\w+)", Path("tests/fuzz/CMakeLists.txt").read_text(), re.MULTILINE)
    return [timed(f"{stage}/{name}", "env", f"FUZZ_SEED={SEED}", "tests/fuzz/run", "--no-build", name) for name in names]


def referee(faults: str) -> Stage:
    return one(timed, "tests/referee/run", str(REFEREE), "run", "--weir", "build/weir", "--faults", faults, "--seed", str(SEED), needs=["program"], cores=4)


CLIENTS = LOGS.resolve() / "clients"  # Copies, since the packages' own test builds them again.
PACKAGES = (f"packaging/build build && /usr/bin/python3 -m pip install --no-index --target {CLIENTS} $(ls -t build/weir-*.whl | head -1) && "
            f"cp $(ls -t build/weir-*[0-9].jar | head -1) {CLIENTS}/weir.jar")
# A case's network reaches nothing, so npm's packages are fetched before it starts.
NPM = ("for build in build build-asan build-tsan; do WEIR=$PWD/$build/weir PYTHONPATH=tests/end_to_end "
       "/usr/bin/python3 -Bc 'import stompjs_test; stompjs_test.installed()' || exit; done")
# This machine has every library, so only a look at the binary shows that it would not start on a plain Debian.
PORTABLE = r"libraries=$(ldd build/weir) && ! echo $libraries | grep -oE '\blib[a-zA-Z0-9+_-]+\.so' | grep -vxE 'lib(c|m)\.so'"
# A test whose folder is missing here cannot be listed, which fails the run.
ALL_BUT_THE_SIMULATOR = "src/all bench/generator/all examples/all packaging/all tests/formats/all tests/fuzz/all"

STAGES = {
    "npm": awaited(0, "sh", "-c", NPM, cores=1),
    "program": awaited(1, *RELEASE.make("all", "TARGETS=end_to_end_programs"), cores=len(CORES) - 1 or 1),
    "asan_program": awaited(2, *ASAN.make("all", "TARGETS=end_to_end_programs")),
    "tsan_program": awaited(3, *TSAN.make("all", "TARGETS=end_to_end_programs")),
    "packages": awaited(4, "sh", "-c", PACKAGES, needs=["program"], cores=1),
    "asan_build": awaited(5, *ASAN.make("all", f"TARGETS={ALL_BUT_THE_SIMULATOR}"), needs=["asan_program"]),
    "asan_simulator_build": awaited(5, *ASAN.make("all"), needs=["asan_build"]),
    "released": awaited(6, "scripts/build-released"),
    "build": awaited(7, *RELEASE.make("all"), needs=["program"]),
    "tsan_build": awaited(8, *TSAN.make("all", "TARGETS=" + " ".join(f"{name}_test" for name in THREADED)), needs=["tsan_program"]),
    "fuzz_build": awaited(9, "tests/fuzz/run", "--only-build"),
    "format": one(filler, "make", "check-format"),
    "lint": one(filler, "scripts/lint"),
    "tidy": one(filler, "env", "-u", "JOBS", "scripts/tidy", cores=HALF),
    "model": one(filler, "tests/model/check", cores=FEW),
    "portable": one(filler, "sh", "-c", PORTABLE, needs=["program"]),
    "unit": Stage(["build", "released"], unit),
    "asan_unit": Stage(["asan_build"], asan_unit),
    "asan_simulator": Stage(["asan_simulator_build"], lambda stage: simulator_tests(ASAN, stage)),
    "tsan_unit": Stage(["tsan_build"], tsan_unit),
    **end_to_end(RELEASE), **end_to_end(ASAN), **end_to_end(TSAN),
    "simulation": Stage(["build"], simulation),
    "fuzz": Stage(["fuzz_build"], fuzz),
    # Each of its brokers has a session of its own, so no weight would hold for them. Its clusters share a whole lane.
    "audit": one(timed, "tests/audit/run", "--secure", f"--seed={SEED + 1}", needs=["program"], cores=LANE_CORES),
    "promises": one(timed, "env", f"PYTHONPATH={CLIENTS}", "tests/promises/run", f"--seed={SEED}", "--shapes", "nine", "--seconds=90",
                    "--python=/usr/bin/python3", f"--jar={CLIENTS}/weir.jar", needs=["packages"], cores=3),
    **({"referee_calm": referee("none"), "referee_faults": referee("all")} if HAS_REFEREE else {}),
}
NEED_A_LANE = ["audit", "asan_end_to_end", "tsan_end_to_end"]
# `.ci/run large` runs these. The simulator's would work on eight cores, but would take a run with empty caches to its limit of 90 minutes
# (journal/ci-on-eight-cores.md).
LARGE = [*NEED_A_LANE, "asan_simulator_build", "asan_simulator"]
