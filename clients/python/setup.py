"""Builds the compiled part with Grove's own CMake files, for the Python that runs this."""
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup  # type: ignore[import]
from setuptools.command.build_ext import build_ext  # type: ignore[import]

FOLDER = Path(__file__).resolve().parent
CHECKOUT = FOLDER.parent.parent


class BuildWithCMake(build_ext):  # type: ignore[misc]
    def build_extension(self, extension: Extension) -> None:
        target = Path(self.get_ext_fullpath(extension.name)).resolve()
        target.parent.mkdir(parents=True, exist_ok=True)
        built = FOLDER / "src" / "grove_client" / target.name
        if (CHECKOUT / "src" / "clients" / "python").is_dir():
            build = CHECKOUT / f"build-{sys.implementation.cache_tag}"
            subprocess.run(["cmake", "-G", "Ninja", "-S", CHECKOUT, "-B", build, "-DGROVE_TESTS=OFF",
                            f"-DPython_EXECUTABLE={sys.executable}", f"-DGROVE_PYTHON_OUTPUT={build}"],
                           check=True)
            jobs = subprocess.check_output([CHECKOUT / "scripts" / "job-count"], text=True).strip()
            subprocess.run(["cmake", "--build", build, "--parallel", jobs, "--target", "grove_python"],
                           check=True)
            built = build / target.name
        elif not built.exists():
            sys.exit(f"{built} is missing: install from a whole checkout, or copy this folder from one "
                     "after scripts/build")
        shutil.copy(built, target)


setup(ext_modules=[Extension("grove_client._native", sources=[])], cmdclass={"build_ext": BuildWithCMake})
