"""A 32-bit gateway, archive and analyst, and files whose sizes do not fit in 32 bits. It needs 26 GB of TMPDIR."""

import subprocess

from .machines import TIMEOUT_S, MeshTest, wait_until

EDGE = 1 << 32
MIB = 1 << 20
SIZE = EDGE + 3 * MIB + 17


def write_landmarks(path):
    """A sparse file in which each MiB starts with its own offset, so that no part passes for another."""
    with path.open("wb") as file:
        for offset in range(0, SIZE, MIB):
            file.seek(offset)
            file.write(b"%d\n" % offset)
        file.truncate(SIZE - 1)
        file.seek(SIZE - 1)
        file.write(b"\n")


class Over4GiB(MeshTest):
    def setUp(self):
        self.found(analyst="armv7", archives=["armv7", "x86_64", "x86_64"], gateways=["gateway-armv7"])
        [self.gateway] = self.gateways
        self.file = self.folder / "logger" / "sonar.bin"
        self.file.parent.mkdir()
        write_landmarks(self.file)

    def test_an_object_of_over_4_gib_is_saved_kept_and_read(self):
        self.gateway.start("--no-compress")
        self.gateway.run("put", "--wait", self.file)
        self.assert_reads_back()

    def test_a_compressed_object_of_over_4_gib_is_saved_kept_and_read(self):
        self.gateway.start()
        self.gateway.run("put", "--wait", self.file)
        self.assert_reads_back()

    def test_a_watched_file_grows_past_4_gib(self):
        self.gateway.start("--watch", self.file.parent, "--watch-interval=1s", "--watch-finished-after=2s")
        self.analyst.start()
        wait_until(self.is_listed_whole)
        with self.file.open("ab") as file:
            file.write(b"one more row\n")
        wait_until(self.is_listed_whole)
        self.assert_reads_back()

    def is_listed_whole(self):
        self.assertIsNone(self.gateway.node.poll())
        return sum(piece["size"] for piece in self.analyst.json("ls")) == self.file.stat().st_size

    def assert_reads_back(self):
        name = f"{self.gateway.name}/sonar.bin"
        with self.file.open("rb") as file:
            for first in [0, EDGE // 2 - 5, EDGE - 5, EDGE + MIB - 5, SIZE - 100]:
                file.seek(first)
                self.assertEqual(self.analyst.run("get", f"--range={first}-{first + 99}", name), file.read(100))

        # The 32-bit archive is then the only one that can serve it.
        for archive in self.archives[1:]:
            archive.stop()
        with subprocess.Popen(self.analyst.command("get", name), stdout=subprocess.PIPE) as get:
            subprocess.run(["cmp", "-", self.file], stdin=get.stdout, check=True, timeout=TIMEOUT_S)
        self.assertEqual(get.returncode, 0)
