"""Each package of a release has the program for the machine that it names."""

import platform
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from .machines import RELEASE

# What a build is called by Debian, by pip and by OCI.
NAMES = {
    "x86_64": ("amd64", "x86_64", "amd64"),
    "aarch64": ("arm64", "aarch64", "arm64"),
    "armv7": ("armhf", "armv7l", "arm"),
}


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


class Packages(unittest.TestCase):
    def setUp(self):
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        self.folder = Path(scratch.name)

    def test_each_debian_package_has_its_program_and_needs_no_library(self):
        for build, (architecture, _, _) in NAMES.items():
            [package] = RELEASE.glob(f"blindmesh_*_{architecture}.deb")
            self.assertEqual(run("dpkg-deb", "--field", package, "Depends"), "adduser, ca-certificates")
            run("dpkg-deb", "--extract", package, self.folder / build)
            run("cmp", self.folder / build / "usr/bin/blindmesh", RELEASE / f"blindmesh-{build}")

    @unittest.expectedFailure  # See journal/bugs/H125-gateway-build-has-outgrown-8-mb.md.
    def test_the_armv7_gateway_is_under_8_mb(self):
        self.assertLess((RELEASE / "blindmesh-gateway-armv7").stat().st_size, 8_000_000)

    def test_pip_picks_the_right_wheel(self):
        pip = [sys.executable, "-m", "pip", "install", "--quiet", "--no-deps", "--no-index", "--find-links", RELEASE]
        run(*pip, "--platform", "win_amd64", "--target", self.folder / "windows", "blindmesh")
        run("cmp", self.folder / "windows/bin/blindmesh.exe", RELEASE / "blindmesh.exe")
        for build, (_, machine, _) in NAMES.items():
            run(*pip, "--platform", f"manylinux_2_17_{machine}", "--target", self.folder / build, "blindmesh")
            run("cmp", self.folder / build / "bin/blindmesh", RELEASE / f"blindmesh-{build}")

    def test_the_image_has_each_program_and_its_user_can_enrol(self):
        for build, (_, _, architecture) in NAMES.items():
            store = self.folder / build
            buildah = ["buildah", "--root", store / "root", "--runroot", store / "run", "--storage-driver", "vfs"]
            image = f"oci-archive:{RELEASE}/blindmesh-image.tar"
            variant = ["--variant", "v7"] if build == "armv7" else []
            container = run(*buildah, "from", "--quiet", "--arch", architecture, *variant, image)
            run("cmp", Path(run(*buildah, "mount", container)) / "usr/bin/blindmesh", RELEASE / f"blindmesh-{build}")
            if build == platform.machine():
                request = ["blindmesh", "request", "--role", "archive", "--name", "north"]
                self.assertTrue(run(*buildah, "run", "--isolation", "chroot", container, *request))
