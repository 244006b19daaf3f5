"""Shows that each of the judge's checks can fail, by planting one lie at a time in a sound record."""

import math
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path

from . import promises
from .figures import drains, figures
from .plan import Member, Plan
from .records import Records

ONE, TWO = "1" * 16, "2" * 16
ARCHIVES = [f"archive-{n}" for n in range(4)]
PLAN = Plan(
    "test",
    [
        *(Member(name, "archive", host=name, id=f"key of {name}") for name in ARCHIVES),
        Member("analyst-0", "analyst", host="laptop"),
        Member("gateway-0", "gateway", host="river", rtt_s=0.5, bits_per_s=8_000, backlog=2),
    ],
)


class JudgeTest(unittest.TestCase):
    def setUp(self):
        def record(kind, node, at, **facts):
            self.records.append(dict(kind=kind, node=node, at=at, **facts))
            return self.records[-1]

        def survey(node, **facts):
            return record("survey", node, 200, roster="same", objects="same", **facts)

        self.plan, self.records = PLAN, []
        objects = {id: dict(name=f"name {id}", size=1_000, plain=f"plain {id}", sealed=f"sealed {id}") for id in (ONE, TWO)}
        record("saved", "gateway-0", 90, phase="backlog", objects=objects)
        record("up", "gateway-0", 100, agreed_at=100)
        self.claims = [
            record("replicated", "gateway-0", at, ids=[id], holders=ARCHIVES[:3], link_bytes=meter)
            for id, at, meter in [(TWO, 103, 1_100), (ONE, 106, 2_200)]
        ]
        self.kept = record("kept", "archive-0", 104, held=[TWO])
        self.archives = [
            survey(name, held=[ONE, TWO], sealed={id: f"sealed {id}" for id in objects}) for name in ARCHIVES
        ]
        self.analyst = survey("analyst-0", plain={id: f"plain {id}" for id in objects})
        self.analyst["files"] = {f"name {id}": f"plain {id}" for id in objects}
        self.gateway = survey("gateway-0", held=[ONE, TWO], sealed={})

    def evidence(self, lost=()):
        return promises.Evidence(self.plan, Records(self.records), lost)

    def assert_broken(self, *names, lost=()):
        expected = {
            name: "broken" if name in names else "held"
            for name in ("saved", "replicated", "converges", "reads")
        }
        self.assertEqual(promises.check(self.evidence(lost))[0], expected)

    def test_a_sound_record_keeps_every_promise(self):
        self.assert_broken()
        self.assertEqual(list(self.evidence().gaps()), [])

    def test_an_object_that_is_nowhere_was_not_saved(self):
        self.records.remove(self.claims[1])
        for survey in [*self.archives, self.gateway]:
            survey["held"].remove(ONE)
        self.assert_broken("saved", "converges")
        self.assert_broken(lost=["river"])

    def test_one_holder_does_not_count_twice(self):
        self.claims[0]["holders"] = ["archive-0", "key of archive-0", "archive-1"]
        self.assert_broken("replicated")

    def test_a_receipt_before_fsync_is_caught_even_though_sync_repaired_it(self):
        self.kept["held"] = []
        self.assert_broken("replicated")

    def test_an_archive_that_lists_other_bytes_does_not_hold_the_object(self):
        self.archives[0]["sealed"][ONE] = "rotten"
        self.assert_broken("replicated", "converges")

    def test_every_archive_must_end_with_everything(self):
        self.archives[3]["held"].remove(ONE)
        self.assert_broken("converges")

    def test_with_shares_an_object_needs_its_copies_less_the_archives_that_were_lost(self):
        self.archives[3]["held"].remove(ONE)
        self.plan = replace(PLAN, copies=3)
        self.assert_broken()
        self.assert_broken("converges", lost=["archive-0"])
        self.plan = replace(PLAN, copies=4)
        self.assert_broken("converges")
        self.assert_broken(lost=["archive-3"])

    def test_every_file_must_be_read_by_its_name_and_no_other(self):
        right = self.analyst["files"]
        for wrong in ({}, right | {f"name {ONE}": "other bytes"}, right | {"never saved": "bytes"}):
            self.analyst["files"] = wrong
            self.assert_broken("reads")

    def test_a_live_read_may_fail_but_may_not_give_other_bytes(self):
        self.records.append(dict(kind="read", node="analyst-0", at=110, name=f"name {ONE}", plain=None))
        self.assert_broken()
        self.records[-1]["plain"] = "other bytes"
        self.assert_broken("reads")

    def test_a_live_write_waits_from_its_save_and_owes_nothing_to_a_backlog_that_has_left(self):
        objects = {"3" * 16: dict(name="live", size=500, plain="", sealed=None)}
        self.records.append(dict(kind="saved", node="gateway-0", at=110, phase="live", objects=objects))
        self.records.append(dict(self.claims[0], at=115, ids=list(objects)))
        self.assertEqual(list(drains(self.evidence(), path_rtt_s=0)), [[(3, 3), (6, 4), (5, 2.5)]])

    def test_members_must_agree(self):
        self.gateway["roster"] = "another"
        self.assert_broken("converges")

    def test_a_node_may_be_killed_but_must_not_end_by_itself(self):
        self.records.append(dict(kind="exited", node="archive-0", at=103, code=-9))
        self.assert_broken()
        self.records[-1]["code"] = 101
        self.assert_broken("converges")

    def test_only_a_restart_excuses_a_gateway_that_never_reports_an_object(self):
        self.records.remove(self.claims[1])
        self.assert_broken("converges")
        self.records.append(dict(kind="up", node="gateway-0", at=110, agreed_at=100))
        self.assert_broken()

    def test_a_read_must_return_what_was_saved(self):
        for wrong in ("other bytes", None):
            self.analyst["plain"][ONE] = wrong
            self.assert_broken("reads")

    def test_a_missing_survey_is_excused_only_for_a_lost_host(self):
        self.records.remove(self.archives[0])
        self.assertEqual(len(list(self.evidence().gaps())), 1)
        self.assertEqual(list(self.evidence(lost=["archive-0"]).gaps()), [])

    def test_the_floor_is_four_round_trips_and_the_payload_so_far(self):
        report = figures(self.evidence(), path_rtt_s=0)
        self.assertEqual(report["wait_s"], dict(p50=3, p99=6, max=6))
        self.assertEqual((report["floor_p99_s"], report["p99_over_floor"]), (4, 1.5))
        self.assertEqual(report["link_bytes_per_payload_byte"], 1.1)

    def test_an_object_that_was_never_reported_waits_forever(self):
        self.records.remove(self.claims[0])
        self.assertEqual(figures(self.evidence(), path_rtt_s=0)["p99_over_floor"], math.inf)

    def test_a_line_torn_by_a_power_cut_costs_only_itself(self):
        with tempfile.TemporaryDirectory() as folder:
            (Path(folder) / "torn.records").write_text('{"kind": "up", "at": 1}\n{"kind": "u')
            self.assertEqual(len(Records.load([Path(folder)]).every("up")), 1)
