"""One small run, and proof that the judge can fail: each check must object to a record that was falsified for it."""

import copy
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from blake3 import blake3

from .disk import Disk, can_mount
from .history import History
from .judge import CHECKS, NO_MATCH, NOT_FOUND, disagreements, judge
from .loggers import REWRITTEN, STEADY
from .options import parse_options
from .packets import Line, PacketLinks
from .play import play

PROGRAM = Path(os.environ.get("BLINDMESH_PROGRAMS", "target/debug"), "blindmesh").resolve()
SMALL_RUN = f"--program {PROGRAM} --mild --seed 2 --gateways 8 --archives 5 --analysts 4 --seconds 6"


class Forgery:
    """A copy of a record, with a method for each check that makes it tell of that breach."""

    def __init__(self, entries):
        self.entries = copy.deepcopy(entries)
        self.history = History(self.entries)
        self.disk = next(disk for disk in self.history.final_disks if "recovered" in disk)
        # One more object, from a machine to which nothing happened, and which no archive has.
        put = {"machine": "gateway-x", "began": 0, "code": 0, "error": "", "wait": False}
        self.put = self.add("put", sent={"gateway-x/a": "hash"}, saved={"id": "gateway-x/a"}, **put)

    def add(self, kind, **facts):
        self.entries.append({"kind": kind, "t": 1, **facts})
        return self.entries[-1]

    def add_get(self, **facts):
        get = {"machine": "analyst-0", "id": "id", "name": "gateway-x/a", "by": "id", "got": "", "error": ""}
        self.add("get", **{**get, "began": 2, "code": 0, **facts})

    def add_read_of_rows(self, read, kind="get watched", **labels):
        name, got = f"gateway-x/{STEADY}", {"got": blake3(read).hexdigest(), "size": len(read)}
        self.add("rows", machine="gateway-x", name=name, life=0, text="1\n2\n3\n")
        self.add(kind, machine="analyst-0", name=name, began=2, code=0, error="", **got, **labels)

    def saved_objects_reach_the_archives(self):
        pass

    def rot_on_a_gateway_is_never_silent(self):
        self.add("fault", what="backlog rot", machines=["gateway-x"], began=1, loses_since=0)

    def only_a_damaged_card_reports_a_loss(self):
        self.add("status", machine="gateway-x", status={"alerts": [{"code": "saved_lost"}]})

    def a_full_disk_is_reported(self):
        self.add("status", machine="gateway-x", status={"alerts": []}, was_refused=True)

    def saving_needs_no_network(self):
        self.put["code"] = 1

    def receipts_are_from_three_archives(self):
        self.add("replicated", machine="gateway-x", ids=[], holders=["archive-0", "archive-1", "archive-1"])

    def receipts_outlive_a_power_cut(self):
        self.add("replicated", machine="gateway-x", ids=["id"], holders=["archive-0", "archive-1", "archive-2"])

    def replicated_objects_have_three_copies_in_a_blackout(self):
        self.put["wait"] = True

    def replicated_objects_are_never_lost(self):
        self.add("sync", machine="gateway-x", began=2, code=0)

    def members_converge(self):
        self.history.all("settled")[-1]["statuses"]["gateway-0"]["objects"]["digest"] = "other"

    def listings_are_true(self):
        self.add("ls", machine="analyst-0", listed=[["id", "gateway-y/a", 3]])

    def disks_are_blind(self):
        self.disk["exposed"].append("data/files/names")

    def removed_laptops_open_nothing_new(self):
        self.add("members", machine="gateway-x", removed=["analyst-2"], began=-2, t=-1)
        self.disk["stolen"]["analyst-2"].append("id")

    def removals_need_no_quorum(self):
        self.history.all("remove")[0]["code"] = 1

    def reads_give_what_was_saved(self):
        self.add_get(got="other")

    def readers_pick_the_same_latest_version(self):
        self.add_get(by="name", final=True, got="hash")
        self.add_get(by="name", final=True, got="other")

    def what_is_replicated_is_never_not_found(self):
        self.put["wait"] = True
        self.add_get(code=1, error=NOT_FOUND)

    def reads_by_name_are_fresh(self):
        later = {"sent": {"gateway-x/a": "later hash"}, "saved": {"later id": "gateway-x/a"}, "wait": True}
        self.entries.append({**self.put, **later, "began": 1.1, "t": 1.2})
        self.add_get(by="name", got="hash")

    def listings_are_fresh(self):
        self.put["wait"] = True
        self.add("ls", machine="analyst-0", prefix="gateway-x/", listed=[], began=2, code=0, error="")

    def nothing_is_called_missing_with_three_archives_dark(self):
        self.add_get(code=1, error=f"3 archives are dark. {NO_MATCH}")

    def two_dark_archives_stop_no_read(self):
        self.history.all("get", two_dark=True)[0]["code"] = 3

    def watched_files_read_as_they_were_written(self):
        self.add_read_of_rows(b"1\n3\n")

    def ranges_read_as_they_were_written(self):
        self.add_read_of_rows(b"3\n", "get range", first=2)

    def watched_files_are_fresh(self):
        self.disk["recovered"]["part"] = [f"gateway-x/{STEADY}", "hash", [2, 4]]
        self.add("replicated", machine="gateway-x", ids=["part"], holders=["archive-0", "archive-1", "archive-2"])
        self.add_read_of_rows(b"1\n")

    def rewritten_files_are_fresh(self):
        name = f"gateway-x/{REWRITTEN}"
        self.add("rows", machine="gateway-x", name=name, life=-1, text="1\n")
        self.add("rows", machine="gateway-x", name=name, life=-2, text="2\n")
        self.disk["recovered"]["part"] = [name, blake3(b"2\n").hexdigest(), [0, 2]]
        self.add("replicated", machine="gateway-x", ids=["part"], holders=["archive-0", "archive-1", "archive-2"])
        self.add("get watched", name=name, began=2, code=0, error="", got=blake3(b"1\n").hexdigest(), size=2)

    def watched_files_lose_no_row(self):
        self.add_read_of_rows(b"1\n", final=True)

    def the_phrase_and_one_archive_give_everything_back(self):
        self.disk["recovered"].popitem()

    def too_few_copies_are_noticed(self):
        self.history.all("status", dark=True)[-1]["status"]["alerts"].clear()

    def the_alarm_is_for_lost_objects_only(self):
        self.history.all("settled")[-1]["statuses"]["analyst-0"]["objects"]["below_three"] += 1

    def nodes_start_and_stay_up(self):
        self.add("died", machine="archive-0", code=101, said="panicked")

    def gateways_run_four_threads_at_most(self):
        self.add("threads", machine="gateway-0", count=5)


class SmallRun(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.entries = play(parse_options(SMALL_RUN.split()))

    def test_a_failing_mesh_under_load_keeps_every_promise(self):
        self.assertEqual({name: breaches[:3] for name, breaches in judge(self.entries).items() if breaches}, {})

    def test_the_thiefs_attack_does_open_earlier_objects(self):
        self.assertTrue(any(Forgery(self.entries).disk["stolen"].values()))

    def test_a_gateways_alert_may_stand_elsewhere_only_while_the_gateway_has_it(self):
        settled = Forgery(self.entries).history.all("settled", who="backbone")[0]
        statuses, removed = settled["statuses"], History(self.entries).removed
        next(iter(statuses.values()))["alerts"].append({"code": "gateway_disk_full", "gateways": ["gateway-x"]})
        for alerts, is_breach in [([{"code": "disk_full"}], False), ([], True)]:
            others = {**settled["others"], "gateway-x": {"alerts": alerts}}
            self.assertEqual(any(disagreements(statuses, removed, others)), is_breach)

    def test_every_check_can_fail(self):
        for check in CHECKS:
            with self.subTest(check.__name__):
                forgery = Forgery(self.entries)
                getattr(forgery, check.__name__)()
                self.assertTrue(list(check(History(forgery.entries))))


class Packets(unittest.TestCase):
    # Nothing listens, so a dial that gets through is refused after one round trip.
    DIAL = """
import errno, socket, sys, time
dialler, began = socket.socket(), time.monotonic()
dialler.settimeout(float(sys.argv[2]))
print(dialler.connect_ex((sys.argv[1], 1)) == errno.ECONNREFUSED, time.monotonic() - began)
"""

    def test_a_radio_delays_and_loses_packets_and_a_cut_drops_those_that_cross_it(self):
        far, deaf = (PacketLinks.address(number, has_radio=True) for number in range(2))
        near, other = (PacketLinks.address(number, has_radio=False) for number in range(2))
        lines = {far: Line(256, 256, 200), deaf: Line(256, 256, 2, loss=1), near: Line(256, 256), other: Line(256, 256)}
        try:
            self.links = PacketLinks(lines)
        except PermissionError:
            self.skipTest("no network namespace can be made here")
        self.addCleanup(self.links.close)
        self.assertGreater(self.round_trip_s(far, near, 30), 0.2)
        self.assertIsNone(self.round_trip_s(deaf, near, 0.5))
        self.links.part([{far, near}])
        self.assertIsNotNone(self.round_trip_s(near, far, 30))
        self.assertIsNone(self.round_trip_s(near, other, 0.5))
        self.links.part([])
        self.assertIsNotNone(self.round_trip_s(near, other, 30))

    def round_trip_s(self, source, target, timeout_s):
        command = [*self.links.prefix(source), sys.executable, "-c", self.DIAL, target, str(timeout_s)]
        was_answered, seconds = subprocess.check_output(command, text=True).split()
        return float(seconds) if was_answered == "True" else None


class PowerCuts(unittest.TestCase):
    def test_a_disk_comes_back_although_another_program_has_copied_the_machines_mounts(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()), "disk")
        if not can_mount(folder):
            self.skipTest("nothing can be mounted here")
        disk = Disk(folder, 16 << 20)
        self.addCleanup(disk.discard)
        (folder / "synced").write_text("kept")
        subprocess.run(["sync", "--file-system", folder], check=True)
        (folder / "unsynced").write_text("lost")

        other = ["unshare", "--mount", "sh", "-c", "echo copied; cat"]
        with subprocess.Popen(other, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
            program.stdout.readline()
            disk.cut_power()
        (folder / "new").write_text("taken")
        self.assertEqual({path.name for path in folder.iterdir()}, {"lost+found", "synced", "new"})
