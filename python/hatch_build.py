"""Puts a program that has been built already into the wheel. scripts/build-wheel.sh says which."""

import os
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class AddProgram(BuildHookInterface):
    def initialize(self, version, build_data):
        if "BLINDMESH_WHEEL_PROGRAM" not in os.environ:
            raise RuntimeError("build this wheel with scripts/build-wheel.sh")
        program = Path(os.environ["BLINDMESH_WHEEL_PROGRAM"])
        here = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data["shared_scripts"][str(program)] = "blindmesh.exe" if program.suffix == ".exe" else "blindmesh"
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-{os.environ.get('BLINDMESH_WHEEL_PLATFORM') or here}"
