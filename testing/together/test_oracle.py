"""The oracle can fail: each kind of wrong answer is put to it, beside the right one."""

import unittest

from .causes import DARK, OFFLINE, PARTED, real_doubts
from .model import Disk, Known, Producer, Station
from .oracle import Answer, Aside, Name, judge_rows
from .story import Failure

SAYS_DARK, SAYS_PARTED = "You still have all that was replicated", "3 archives are dark"
SAYS_OFFLINE, SAYS_SENDING = "There is no archive in reach", "1 object is still on the way from it"
SAYS_SUSPECT, SAYS_LAPSED = "has a later version that is suspect", "by an admin who has since been removed"
SAYS_CONFLICT, SAYS_SHARED = "Another disk of its machine saved it too", "may have rows that b has too"


class Oracle(unittest.TestCase):
    def setUp(self):
        self.station = Station("weir")
        self.disk = Disk(Producer("weir", self.station))

    def put(self, data):
        write = self.disk.save("a", data, [0], "id")
        self.settle()
        return write

    def log(self, rows):
        add = self.disk.append if self.disk.files else self.disk.write_file
        write = add("a", rows, [0])
        self.settle()
        return write

    def settle(self):
        self.disk.confirm_outbox()
        self.disk.confirm_files()
        self.station.is_sending = False

    def test_a_log_that_grew_must_stay_listed_when_its_name_is_taken(self):
        self.log(b"1\n")
        self.assertEqual(self.station.lasting_rows(), b"")
        self.log(b"2\n")
        self.disk.write_file("a", b"3\n", [0])
        judge_rows({"a.csv": b"3\n", "a~0.csv": b"1\n2\n"}, "", self.station.lasting_rows())
        with self.assertRaisesRegex(Failure, "rows lost"):
            judge_rows({"a.csv": b"3\n"}, "", self.station.lasting_rows())

    def verdict(self, data, word="", causes=(), **more):
        """Bytes come with a real doubt only under `--stale`, so that is assumed unless a test says otherwise."""
        more.setdefault("is_stale", bool(real_doubts(word)))
        name, answer = Name(self.station, "weir/a", causes), Answer("get", data, word, **more)
        try:
            name.judge(answer)
            name.judge_word(answer)
        except Failure as failure:
            return failure.kind
        return "right"

    def test_only_the_last_write_passes_in_silence(self):
        self.put(b"old")
        self.put(b"new")
        self.assertEqual(self.verdict(b"new"), "right")
        self.assertEqual(self.verdict(b"old"), "older version without a word")
        self.assertEqual(self.verdict(b"ne"), "short file without a word")
        self.assertEqual(self.verdict(b"now"), "wrong bytes")
        self.assertEqual(self.verdict(b"ol", part=slice(0, 2)), "older version without a word")
        self.assertEqual(self.verdict(None), "replicated name not found")

    def test_a_write_that_is_on_its_way_may_or_may_not_be_read(self):
        self.put(b"old")
        self.disk.save("a", b"new", [0], "id")
        self.assertEqual([self.verdict(b"old"), self.verdict(b"new")], ["right", "right"])

    def test_a_warning_or_a_refusal_needs_a_cause(self):
        self.put(b"new")
        self.assertEqual(self.verdict(b"new", SAYS_DARK), "warning with no cause")
        self.assertEqual(self.verdict(b"new", SAYS_DARK, [DARK]), "right")
        self.assertEqual(self.verdict(None, SAYS_DARK, [DARK], is_refused=True), "refusal with no cause")

    def test_a_warning_is_excused_only_by_the_cause_that_it_names(self):
        self.put(b"new")
        self.assertEqual(self.verdict(b"new", "beware", [DARK]), "warning that names no cause")
        self.assertEqual(self.verdict(b"new", SAYS_SENDING, [DARK]), "warning that names no cause")
        self.assertEqual(self.verdict(b"new", f"{SAYS_DARK}. {SAYS_CONFLICT}", [DARK]), "warning with no cause")
        self.assertEqual(self.verdict(b"new", causes=[DARK], aside="behind, lost"), "warning with no cause")
        self.assertEqual(self.verdict(None, SAYS_CONFLICT, [PARTED], is_refused=True), "refusal with no cause")

    def test_a_real_doubt_must_refuse_and_a_backlog_must_not(self):
        self.put(b"old")
        self.put(b"new")
        self.assertEqual(self.verdict(b"old", SAYS_PARTED, [PARTED], is_stale=False), "real doubt, and no refusal")
        self.assertEqual(self.verdict(None, SAYS_PARTED, [PARTED], is_refused=True), "right")
        self.disk.save("a", b"newer", [0], "id")
        self.assertEqual(self.verdict(None, SAYS_SENDING, is_refused=True), "refusal with no cause")

    def test_three_dark_archives_excuse_only_an_answer_that_tells_of_them(self):
        self.put(b"old")
        self.put(b"new")
        self.assertEqual(self.verdict(b"old", SAYS_PARTED, [DARK, PARTED]), "right")
        self.assertEqual(self.verdict(b"old", SAYS_DARK, [DARK, PARTED]), "older version")
        self.assertEqual(self.verdict(None, "not found", [DARK, PARTED]), "replicated name not found")

    def test_a_file_that_is_aside_has_bytes_of_its_name_and_warns_only_if_the_next_has_some_of_its_rows(self):
        def judge(data, word):
            aside, answer = Aside(self.station, "weir/a~0123456789abcdef"), Answer("get", data, word)
            aside.judge(answer)
            aside.judge_word(answer)

        self.log(b"1\n2\n")
        self.disk.write_file("a", b"3\n", [0])
        self.settle()
        judge(b"1\n2\n", "")
        self.assertRaisesRegex(Failure, "wrong bytes", judge, b"1\n3\n", "")
        self.assertRaisesRegex(Failure, "warning with no cause", judge, b"1\n2\n", SAYS_SHARED)
        self.disk.write_file("a", b"1\n3\n", [0])
        self.settle()
        judge(b"1\n2\n", SAYS_SHARED)
        self.assertEqual(self.verdict(b"1\n3\n", SAYS_SHARED), "warning with no cause")

    def test_replicated_rows_never_drop_out_and_are_never_there_twice_in_silence(self):
        both = {"a~0123456789abcdef.csv": b"1\n2\n", "a.csv": b"1\n3\n"}
        judge_rows(both, SAYS_SHARED, b"1\n2\n")
        self.assertRaisesRegex(Failure, "rows twice", judge_rows, both, SAYS_DARK)
        self.assertRaisesRegex(Failure, "rows lost", judge_rows, {"a.csv": b"1\n3\n"}, SAYS_SHARED, b"1\n2\n")

    def test_a_name_may_be_absent_only_while_its_file_has_moved_and_no_other_has_come(self):
        self.log(b"1\n").has_moved = True
        self.assertEqual(self.verdict(None), "right")
        self.disk.write_file("a", b"2\n", [0])
        self.settle()
        self.assertEqual(self.verdict(None), "replicated name not found")

    def test_a_warning_excuses_an_older_version_only_if_its_cause_does(self):
        self.put(b"old")
        self.put(b"new")
        self.assertEqual(self.verdict(b"old", SAYS_DARK, [DARK]), "older version")
        self.assertEqual(self.verdict(b"old", SAYS_OFFLINE, [OFFLINE]), "right")

    def test_rows_are_never_missing_from_the_middle_or_the_end(self):
        for row in (b"1\n", b"2\n", b"3\n"):
            self.log(row)
        self.assertEqual(self.verdict(b"1\n3\n"), "wrong bytes")
        self.assertEqual(self.verdict(b"1\n3\n", SAYS_DARK, [DARK], is_stale=True), "wrong bytes")
        self.assertEqual(self.verdict(b"1\n2\n"), "older version without a word")

    def test_saving_a_file_again_does_not_shorten_it(self):
        self.log(b"1\n2\n3\n")
        old, self.disk = self.disk, Disk(self.disk.producer)
        self.disk.find_files(old.files)
        self.assertEqual(self.verdict(b"1\n2\n", "is only the start of a longer file"), "short file")

    def test_a_thiefs_write_is_neither_read_nor_passed_over_in_silence(self):
        self.put(b"honest")
        self.put(b"forged").suspect = Known.YES
        self.assertEqual(self.verdict(b"forged", SAYS_SUSPECT), "suspect or retracted bytes")
        self.assertEqual(self.verdict(b"honest"), "suspect version left out without a word")
        self.assertEqual(self.verdict(b"honest", SAYS_SUSPECT), "right")
        self.assertEqual(self.verdict(b"honest", aside="suspect"), "suspect version left out without a word")

    def test_a_suspect_write_that_a_later_disk_never_heard_of_may_be_warned_of(self):
        self.put(b"unheard").suspect = Known.YES
        self.disk = Disk(self.disk.producer)
        self.put(b"later")
        self.assertEqual(self.verdict(b"later", SAYS_SUSPECT), "right")
        self.assertEqual(self.verdict(b"unheard", SAYS_SUSPECT), "suspect or retracted bytes")

    def test_a_warning_that_a_later_write_ends_may_stand_only_across_a_partition(self):
        self.put(b"honest")
        self.put(b"forged").suspect = Known.YES
        self.put(b"later")
        self.assertEqual(self.verdict(b"later", SAYS_SUSPECT, [DARK]), "warning with no cause")
        self.assertEqual(self.verdict(b"honest", SAYS_PARTED + SAYS_SUSPECT, [PARTED]), "right")
        self.assertEqual(self.verdict(b"honest", SAYS_SUSPECT, [PARTED]), "older version")

    def test_a_lapsed_retraction_warns_until_it_is_decided(self):
        write = self.put(b"doubted")
        write.is_undecided = True
        self.assertEqual(self.verdict(b"doubted"), "lapsed retraction without a word")
        self.assertEqual(self.verdict(b"doubted", SAYS_LAPSED), "right")
        write.is_undecided = False
        self.assertEqual(self.verdict(b"doubted", SAYS_LAPSED), "warning with no cause")

    def test_a_wiped_gateways_write_wins_and_the_warning_ends_once_it_has_heard(self):
        old = self.put(b"old")
        self.disk = Disk(self.disk.producer)
        self.put(b"new")
        self.assertEqual(self.verdict(b"new", SAYS_CONFLICT), "right")
        self.assertEqual(self.verdict(b"old", SAYS_CONFLICT), "older version")
        self.disk.heard.add(old)
        self.put(b"newer")
        self.assertEqual(self.verdict(b"newer", SAYS_CONFLICT), "warning with no cause")
