"""Runs every step with real nodes, on loopback addresses that stand in for hosts."""

import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
from contextlib import ExitStack, suppress
from pathlib import Path

from common.node import end
from common.waiting import side_by_side, wait_until

from .records import Records

HERE = Path(__file__).resolve().parent
PROGRAMS = Path(os.environ.get("BLINDMESH_PROGRAMS", HERE.parents[2] / "target" / "debug"))
ARCHIVE_HOSTS = [f"127.0.0.{n}" for n in range(10, 15)]
GATEWAY_HOSTS = ["127.0.0.20", "127.0.0.21"]
SETTLE_S = 120
WORKLOAD = """
name = "loopback"
seed = 1
fleet = { gateways = 4, archives = 5, analysts = 2 }
objects = { size = { median = "26KiB", sigma = 0.5, max = "1MiB" }, skew = 0.7 }
backlog = { objects = 60, gateways = 3 }
links = [{ nodes = "gateway-0..3", rtt = "120ms", rate = "1mbit" }]
"""
SHARES = """
name = "shares"
seed = 1
fleet = { gateways = 4, archives = 8, analysts = 2, copies = 4 }
objects = { size = { median = "8KiB", sigma = 0.5, max = "1MiB" }, skew = 0.4 }
history = { objects = 12, per_sync = 20 }
backlog = { objects = 30, gateways = 3 }
links = [
  { nodes = "gateway-0..3", rtt = "100ms", rate = "2mbit", rate_up = "500kbit", loss = "1%" },
  { nodes = "archive-0..7", rtt = "20ms", rate = "100mbit", rate_up = "15mbit", queue = "200ms", room = "1TB" },
  { nodes = "archive-0..1", fast = true },
  { nodes = "archive-7", dial_only = true },
]
live = { writes_per_s = 3, reads_per_s = 3, read_skew = 0.8, for = "3s" }
events = [
  { at = "0s", do = "disconnect", nodes = "archive-2" },
  { at = "0s", do = "connect", nodes = "gateway-0..3" },
  { at = "1s", do = "destroy", nodes = "archive-0" },
  { at = "3s", do = "connect", nodes = "archive-2" },
]
"""


def first_of_free_ports(count):
    """Archives listen on every address, so any other test's use of a port would stop one."""
    while True:
        first = random.randrange(20_000, 30_000)
        with suppress(OSError), ExitStack() as probes:
            for port in range(first, first + count):
                probes.enter_context(socket.socket()).bind(("0.0.0.0", port))
            return first


class LoopbackTest(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.running = {}

    def step(self, name, *arguments):
        return [sys.executable, HERE, name, "--plan", self.root / "plan", *map(str, arguments)]

    def on_host(self, name, host, *arguments):
        folders = ["--data", self.root / host, "--out", self.root / "records" / host]
        return self.step(name, "--host", host, *folders, "--binary", PROGRAMS / "blindmesh", *arguments)

    def launch(self, name, host, *arguments):
        command = self.on_host(name, host, "--shaper", PROGRAMS / "blindmesh-shaper", *arguments)
        self.running[host] = subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True)
        self.addCleanup(self.running[host].stdout.close)
        self.addCleanup(end, self.running[host])

    def crash(self, host):
        process = self.running.pop(host)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def prepare(self, workload, archive_hosts, *flags):
        (self.root / "workload.toml").write_text(workload)
        subprocess.run(
            self.step(
                "prepare",
                "--workload",
                self.root / "workload.toml",
                "--binary",
                PROGRAMS / "blindmesh",
                "--first-port",
                first_of_free_ports(len(archive_hosts)),
                "--archive-hosts",
                *archive_hosts,
                "--gateway-hosts",
                *GATEWAY_HOSTS,
                *flags,
            ),
            check=True,
        )

    @unittest.skipUnless(os.geteuid() == 0, "packet links need root")
    def test_shares_keep_their_promises_on_packet_links_between_hosts(self):
        self.prepare(SHARES, ARCHIVE_HOSTS[:2] * 4, "--packets")
        for host in ARCHIVE_HOSTS[:2] + GATEWAY_HOSTS:
            self.launch("start", host)
        for process in self.running.values():
            self.assertIn(b"ready", process.stdout.readline())
        at = str(time.time() + 2)
        for host in self.running:
            subprocess.run([sys.executable, HERE, "begin", "--data", self.root / host, "--at", at], check=True)

        def all_are_complete():
            return len(Records.load([self.root / "records"]).every("complete")) == 7 + 2

        wait_until("the survivors to have their shares", all_are_complete, SETTLE_S)
        report = self.survey_and_judge()
        self.assertEqual((report["lost_nodes"], report["not_applied"]), (1, []), report)
        self.assertGreater(report["objects"], 12 + 30, report)
        self.assertLess(report["copies"]["mean"], 7, report)
        # Only a link that was not shaped could be so much faster than its floor.
        self.assertGreater(report["p99_over_floor"], 0.8, report)

    def test_promises_hold_with_one_archive_crashed_and_one_lost_in_mid_drain(self):
        self.prepare(WORKLOAD, ARCHIVE_HOSTS)
        links_up_at = time.time() + 3
        for host in ARCHIVE_HOSTS + GATEWAY_HOSTS:
            self.launch("start", host, "--at", links_up_at)
        for process in self.running.values():
            self.assertIn(b"ready", process.stdout.readline())

        wait_until("a first receipt", lambda: Records.load([self.root / "records"]).every("replicated"))
        crashed, lost = ARCHIVE_HOSTS[:2]
        self.crash(crashed)
        self.crash(lost)
        self.launch("restart", crashed)
        self.assertIn(b"restarted", self.running[crashed].stdout.readline())
        self.assertEqual(self.survey_and_judge("--lost", lost)["objects"], 60)

    def survey_and_judge(self, *flags):
        # A gateway's count includes what only a dark archive has claimed, so it does not show that the rest have
        # caught up. Its digest is as of its last sync, which must therefore come after they have.
        deadline = time.monotonic() + SETTLE_S
        for hosts in (ARCHIVE_HOSTS, GATEWAY_HOSTS):
            settle = ["--settle", max(0, int(deadline - time.monotonic()))]
            surviving = [host for host in hosts if host in self.running]
            side_by_side(lambda host: subprocess.run(self.on_host("survey", host, *settle), check=True), surviving)

        judged = subprocess.run(
            self.step("judge", self.root / "records", *flags), stdout=subprocess.PIPE
        )
        report = json.loads(judged.stdout)
        self.assertEqual(set(report["promises"].values()), {"held"}, report)
        self.assertEqual((judged.returncode, report["never_replicated"]), (0, 0), report)
        return report
