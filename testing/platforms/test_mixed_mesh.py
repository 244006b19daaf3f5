"""One mesh of every kind of machine, through a save, a drain, a read and a removal."""

import filecmp
import random
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from .machines import TIMEOUT_S, MeshTest, wait_until

LEFT_OUT = [
    ["demo"],
    ["stations"],
    ["expect", "weir", "--within", "1h"],
    ["test-notify"],
    ["s3-credentials"],
    ["run", "--http", "8080"],
    ["run", "--s3", "9000"],
    ["run", "--notify", "command:true"],
    ["run", "--notify-after", "1m"],
    ["run", "--cold-store", "s3://rivers"],
    ["run", "--hot-bytes", "1GB"],
]


def samples():
    dice = random.Random(1)
    rows = "".join(f"{1800000000 + 60 * n},{dice.gauss(1.4, 0.1):.3f},{dice.randrange(90)}\n" for n in range(20000))
    return {"empty": b"", "row.csv": b"1.42\n", "rows.csv": rows.encode(), "photo.jpg": dice.randbytes(3_000_000)}


class MixedMesh(MeshTest):
    def test_what_any_gateway_saves_reads_back_on_any_analyst_until_it_is_removed(self):
        self.found("windows", ["x86_64", "aarch64", "armv7"], ["gateway-armv7", "gateway-aarch64", "x86_64"])
        analysts = [self.analyst, *self.enrol("analyst", ["x86_64", "armv7", "aarch64"])]
        self.analyst.start()
        self.analyst.run("sync")
        for gateway in self.gateways:
            for name, contents in samples().items():
                gateway.run("put", "--name", name, "-", input=contents)
        for gateway in self.gateways:
            gateway.start()
        for gateway in self.gateways:
            gateway.run("sync")

        for analyst in analysts:
            analyst.run("sync")
            for gateway in self.gateways:
                for name, contents in samples().items():
                    self.assertEqual(analyst.run("get", f"{gateway.name}/{name}"), contents)
        for archive in self.archives:
            archive.run("verify")
        self.assert_all_compressed_alike()

        stolen, kept, _ = self.gateways
        self.analyst.run("remove", "--yes", stolen.name)
        for archive in self.archives:
            wait_until(lambda: self.has_removed(archive, stolen))
        stolen.attempt("put", "--name", "forged", "-", input=b"9.99")
        self.assertNotEqual(stolen.attempt("sync", "--timeout=10s").returncode, 0)
        kept.run("put", "--wait", "--name", "later", "-", input=b"1.43")
        for analyst in analysts:
            analyst.run("sync")
            self.assertEqual(analyst.run("get", f"{kept.name}/later"), b"1.43")
            self.assertEqual(analyst.run("get", f"{stolen.name}/row.csv"), b"1.42\n")
            self.assertNotEqual(analyst.attempt("get", f"{stolen.name}/forged").returncode, 0)

    def assert_all_compressed_alike(self):
        """An archive knows only the size that an object was compressed to."""
        self.archives[0].run("sync")
        objects = self.archives[0].json("ls")
        first, *others = (sorted(it["size"] for it in objects if it["station"] == each.name) for each in self.gateways)
        self.assertEqual(others, [first] * len(others))
        self.assertEqual(len(first), len(samples()))
        self.assertLess(first[-2] * 4, len(samples()["rows.csv"]))

    def has_removed(self, archive, machine):
        return any(it["name"] == machine.name and it["removed"] for it in archive.json("members"))

    def test_a_static_archives_memory_does_not_grow_with_what_it_serves(self):
        """A static program has its linker's allocator, which no other test of memory meets."""
        self.found("x86_64", ["x86_64"] * 3, ["x86_64"])
        gateway, archive, file = self.gateways[0], self.archives[0], self.folder / "sonar.bin"
        with file.open("wb") as zeros:
            zeros.truncate(1000 << 20)
        gateway.start("--no-compress")
        gateway.run("put", "--wait", file)
        for each in self.archives:
            each.stop()

        # tmpfs cannot say that a read would not wait, so each goes to another thread, as it does from a cold disk.
        archive.dir = Path(shutil.move(archive.dir, self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))))
        archive.start()
        self.addCleanup(archive.stop)
        # One archive of three that has just started cannot make a read certain, and it must serve every byte itself.
        copy = self.folder / "copy.bin"
        self.analyst.run("get", "--stale", f"{gateway.name}/sonar.bin", "-o", copy)
        self.assertTrue(filecmp.cmp(file, copy, shallow=False))
        peak_kib = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{archive.node.pid}/status").read_text())[1]
        self.assertLess(int(peak_kib), 64 << 10)

    def test_a_file_system_without_locks_or_fsync_is_refused_in_plain_words(self):
        self.found("x86_64", ["x86_64"], ["x86_64", "gateway-armv7"])
        for gateway in self.gateways:
            for fault, words in [("flock:error=ENOLCK", b"no locks"), ("fsync,fdatasync:error=EINVAL", b"no fsync")]:
                strace = ["strace", "-f", "-o", "/dev/null", "-e", f"inject={fault}"]
                done = subprocess.run([*strace, *gateway.command("run")], capture_output=True, timeout=TIMEOUT_S)
                self.assertEqual(done.returncode, 1)
                self.assertIn(b"this file system has " + words, done.stderr)

    def test_the_gateway_build_says_what_it_leaves_out(self):
        self.found("x86_64", ["x86_64"], ["gateway-armv7"])
        for arguments in LEFT_OUT:
            with self.subTest(arguments):
                done = self.gateways[0].attempt(*arguments)
                self.assertEqual(done.returncode, 2)
                self.assertIn(b"install the full build", done.stderr)

    def test_the_gateway_build_never_takes_what_is_in_a_bucket_for_lost(self):
        self.found("x86_64", ["x86_64"], ["x86_64"])
        [archive] = self.archives
        archive.stop()
        archive.start("--cold-store", "s3://rivers")
        archive.stop()
        done = self.machine("gateway-armv7", archive.name).attempt("verify")
        self.assertEqual(done.returncode, 1)
        self.assertIn(b"install the full build", done.stderr)
