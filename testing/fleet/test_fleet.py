"""The fleet's faults are real: a cut parts machines, and a power cut loses what was not synced."""

import errno
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from .disks import Disk, can_mount
from .links import Line, Pace
from .packets import PacketLinks
from .proxy import PORT
from .streams import StreamLinks

SURELY_S, NEVER_S = 60, 0.5


class Packets(unittest.TestCase):
    def setUp(self):
        try:
            self.links = PacketLinks()
        except PermissionError:
            self.skipTest("no network namespace can be made here")
        self.addCleanup(self.links.close)
        lines = {"far": Line(256, 256, 200), "deaf": Line(256, 256, 2, loss=1), "near": Line(), "other": Line()}
        for label, line in lines.items():
            self.links.add(label, line)

    def round_trip_s(self, source, target, timeout_s):
        """Nothing listens, so a dial that gets through is refused after one round trip."""
        with self.links.inside(source), socket.socket() as dialler:
            dialler.settimeout(timeout_s)
            began, code = time.monotonic(), dialler.connect_ex((self.links.addresses[target], 1))
        return time.monotonic() - began if code == errno.ECONNREFUSED else None

    def test_a_radio_delays_and_loses_packets(self):
        self.assertGreater(self.round_trip_s("far", "near", SURELY_S), 0.2)
        self.assertIsNone(self.round_trip_s("deaf", "near", NEVER_S))

    def test_a_cut_drops_the_packets_that_cross_it_and_no_others(self):
        for side, others in [({"far", "near"}, None), ({"near"}, {"other"}), ({"other"}, {"near"})]:
            self.links.cut("key", side, others, "hang")
            self.assertIsNotNone(self.round_trip_s("near", "far", SURELY_S))
            self.assertIsNone(self.round_trip_s("near", "other", NEVER_S))
        self.links.mend("key")
        self.assertIsNotNone(self.round_trip_s("near", "other", SURELY_S))


class Streams(unittest.TestCase):
    def setUp(self):
        self.links = StreamLinks()
        self.addCleanup(self.links.close)
        near, far, _ = (self.links.add(label) for label in ("near", "far", "other"))
        listener = self.enterContext(socket.create_server((far, 7433)))
        self.near = self.enterContext(socket.create_connection((near, PORT), SURELY_S))
        self.near.sendall(b"\5\1\0" + b"\5\1\0\1" + socket.inet_aton(far) + (7433).to_bytes(2))
        self.far = self.enterContext(listener.accept()[0])
        self.enterContext(self.near.makefile("rb")).read(12)

    def hear(self, timeout_s):
        self.far.settimeout(timeout_s)
        return self.far.recv(1)

    def test_a_cut_that_hangs_holds_bytes_until_it_is_mended(self):
        self.links.cut("key", {"far"}, None, "hang")
        self.near.sendall(b"x")
        self.assertRaises(TimeoutError, self.hear, NEVER_S)
        self.links.mend("key")
        self.assertEqual(self.hear(SURELY_S), b"x")

    def test_a_cut_that_resets_closes_only_the_connections_that_cross_it(self):
        self.links.cut("key", {"near"}, {"other"}, "reset")
        self.near.sendall(b"x")
        self.assertEqual(self.hear(SURELY_S), b"x")
        self.links.cut("key", {"far"}, {"near"}, "reset")
        self.assertEqual(self.hear(SURELY_S), b"")

    def test_a_slow_line_delays_bytes(self):
        self.links.slow("far", down=Pace(bytes_per_s=10, delay_s=0.2))
        began = time.monotonic()
        self.near.sendall(b"x")
        self.assertEqual(self.hear(SURELY_S), b"x")
        self.assertGreater(time.monotonic() - began, 0.29)


class PowerCuts(unittest.TestCase):
    def test_a_disk_comes_back_although_another_program_has_copied_the_machines_mounts(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()), "disk")
        folder.mkdir()
        if not can_mount(folder):
            self.skipTest("nothing can be mounted here")
        disk = Disk(folder, 64 << 20)
        self.addCleanup(disk.discard)
        (folder / "synced").write_text("kept")
        disk.flush()
        (folder / "unsynced").write_text("lost")

        other = ["unshare", "--mount", "sh", "-c", "echo copied; cat"]
        with subprocess.Popen(other, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
            program.stdout.readline()
            disk.cut_power()
        (folder / "new").write_text("taken")
        self.assertEqual({path.name for path in folder.iterdir()}, {"lost+found", "synced", "new"})
