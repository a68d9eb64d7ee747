"""Has the repository's own CMake files build the extension, so that it is the very library that C++ programs use."""

import os
import re
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

REPOSITORY = Path(__file__).resolve().parents[2]
[VERSION] = re.findall(r"project\(weir VERSION (\S+)", (REPOSITORY / "CMakeLists.txt").read_text())


class BuildWithCMake(build_ext):
    def build_extension(self, extension):
        folder = Path(self.build_temp).resolve()
        jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(min(8, len(os.sched_getaffinity(0)))))
        subprocess.run(["cmake", "-GNinja", "-S", REPOSITORY, "-B", folder, "-DWEIR_TESTS=OFF", "-DWEIR_PYTHON=ON",
                        f"-DPython_EXECUTABLE={sys.executable}"], check=True)
        subprocess.run(["cmake", "--build", folder, "-j", jobs, "--target", "weir_python"], check=True)
        target = Path(self.get_ext_fullpath(extension.name))
        target.parent.mkdir(parents=True, exist_ok=True)
        self.copy_file(str(folder / "_native.so"), str(target))


setup(version=VERSION, ext_modules=[Extension("weir._native", sources=[])], cmdclass={"build_ext": BuildWithCMake})
