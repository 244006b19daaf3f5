"""The reader lists a watched folder's files, and warns of them, just as `get -r` does."""

import contextlib
import json
import re
import shutil
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from .test_folders import PATIENCE_S, Mesh, read

DELETING = ["--watch-delete", "--watch-finished-after", "1s"]


def wait_until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, "it never came about"
        time.sleep(0.05)


class Watched(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.mesh = Mesh(self.root, self.enterContext(contextlib.ExitStack()))
        self.log = self.root / "logger/level.csv"
        self.log.parent.mkdir()

    def start(self, machine, *flags):
        process = self.mesh.start(machine, *flags)
        wait_until(lambda: b"running" in (self.root / f"{machine}.log").read_bytes())
        return process

    def start_archives(self):
        for archive in self.mesh.archives:
            self.start(archive)

    @contextlib.contextmanager
    def watching(self, *flags):
        quick = ["--watch-interval", "50ms", "--watch-gather-for", "0s"]
        process = self.start("gauge", "--watch", self.log.parent, *quick, *flags)
        yield
        process.terminate()
        process.wait()

    def send(self):
        """A gateway that is stopped sends all that it has saved, and says with 3 that it has not looked at its folder."""
        sent = subprocess.run(self.mesh.command("gauge", "sync"), capture_output=True, timeout=PATIENCE_S)
        said = json.loads(sent.stdout)
        self.assertEqual((sent.returncode, said["objects"]["unreplicated"]), (3 if said.get("not_looked") else 0, 0))

    def get(self):
        command = [word for word in self.mesh.command("ada", "get", "gauge/level.csv", "--stale") if word != "--json"]
        return subprocess.run(command, capture_output=True, timeout=PATIENCE_S)

    def write(self, rows, mode="ab"):
        with open(self.log, mode) as file:
            file.write(rows)
        wait_until(lambda: self.get().stdout.endswith(rows))

    def take_image(self):
        shutil.copytree(self.root / "gauge", self.root / "image", ignore=shutil.ignore_patterns("*sock*"))

    def put_image_back(self):
        shutil.rmtree(self.root / "gauge")
        shutil.copytree(self.root / "image", self.root / "gauge")

    def assert_both_read(self, rows, others=(), doubted=None):
        """Each lists just these rows and the `others`, and warns only of the version that has the `doubted` ones. Gives its id."""
        self.send()
        for machine in ["ada", *self.mesh.archives]:
            self.mesh.run(machine, "sync")
        mirror = Path(tempfile.mkdtemp(dir=self.root))
        command = [word for word in self.mesh.command("ada", "get", "-r", "gauge/", "-o", mirror, "--stale") if word != "--json"]
        got = subprocess.run(command, capture_output=True, timeout=PATIENCE_S)
        copies = {str(path.relative_to(mirror)): path.read_bytes() for path in mirror.rglob("*") if path.is_file()}
        code, complaints, files = read(self.mesh.phrase, *(self.root / archive for archive in self.mesh.archives))
        self.assertEqual((got.returncode, code, files), (0, 0, copies))
        self.assertEqual((files.pop("gauge/level.csv"), sorted(files.values())), (rows, sorted(others)))
        named = set(re.findall("[0-9a-f]{64}", got.stderr.decode()))
        self.assertEqual(set(re.findall("[0-9a-f]{64}", complaints)), named)
        self.assertEqual(len(named), int(bool(doubted)))
        for version in named:
            command = self.mesh.command("ada", "get", "gauge/level.csv", "--version", version, "--stale", "-o", self.root / "doubted")
            subprocess.run(command, capture_output=True, check=True)
            self.assertEqual((self.root / "doubted").read_bytes(), doubted)
            return version

    def test_a_file_that_is_saved_as_deltas_is_rebuilt(self):
        self.start_archives()
        rows = b"".join(b"%d,%d\n" % (number, number**3 % 99991) for number in range(40_000))
        with self.watching("--watch-overwritten", "level.csv"):
            for change in range(12):
                rows = rows[:1000] + b"%d\n" % change + rows[1000:]
                (self.root / "draft").write_bytes(rows)
                (self.root / "draft").rename(self.log)
                wait_until(lambda rows=rows: self.get().stdout == rows)
        listing = subprocess.run(self.mesh.command("ada", "ls", "--names", "gauge/"), capture_output=True, check=True)
        raw = self.root / "raw"
        subprocess.run(self.mesh.command("gauge", "get", "--raw", json.loads(listing.stdout)["id"], "-o", raw), check=True)
        self.assertLess(raw.stat().st_size, 4000)
        self.assert_both_read(rows)

    def test_deleted_rows_stay_listed_behind_later_files(self):
        self.start_archives()
        with self.watching():
            self.write(b"1\n")
            self.write(b"2\n")
        with self.watching(*DELETING):
            wait_until(lambda: not self.log.exists())
        with self.watching("--watch-delete"):
            self.write(b"3\n")
            self.write(b"4\n")
            self.write(b"5\n", "wb")
        self.assert_both_read(b"5\n", [b"1\n2\n", b"3\n4\n"])

    def test_a_file_that_was_cut_back_is_named_until_that_is_settled(self):
        self.start_archives()
        with self.watching():
            self.write(b"1\n")
            self.write(b"2\n")
        self.log.write_bytes(b"1\n")
        with self.watching():
            self.write(b"3\n")
        self.mesh.run("ada", "settle", self.assert_both_read(b"1\n3\n", [b"1\n2\n"], doubted=b"1\n2\n"))
        self.assert_both_read(b"1\n3\n", [b"1\n2\n"])

    def test_a_file_that_is_the_start_of_a_wiped_cards_under_another_name_is_named(self):
        self.rotate_across_a_wipe(b"".join(b"%d,%d\n" % (row, row * row) for row in range(50)), b"2\n")

    def test_so_is_a_short_one_whose_rows_are_dated(self):
        self.rotate_across_a_wipe(b"2027-01-01\n", b"2027-01-02\n")

    def rotate_across_a_wipe(self, first, second):
        self.take_image()
        self.start_archives()
        with self.watching():
            self.write(first)
            self.write(second)
            self.send()
        with open(self.log, "ab") as file:
            file.write(b"3\n")
        self.log.rename(self.log.with_name("level.csv.1"))
        self.put_image_back()
        self.send()
        with self.watching():
            self.write(b"4\n")
        self.assert_both_read(b"4\n", [first + second, first + second + b"3\n"], doubted=first + second)

    def test_a_log_that_a_wiped_card_saves_again_and_merges_is_listed_once(self):
        self.take_image()
        self.start_archives()
        year, rows = self.log.with_name("year.csv"), b"2027-01-02,1\n2027-01-03,1\n"
        year.write_bytes(b"2027-01-01,1\n")
        with self.watching():
            self.write(rows)
            self.send()
        self.put_image_back()
        self.send()
        with self.watching():
            self.send()
        year.write_bytes(b"2027-01-01,1\n" + rows)
        self.log.unlink()
        with self.watching():
            self.send()
            self.write(b"2027-01-04,1\n")
        self.assert_both_read(b"2027-01-04,1\n", [year.read_bytes()])

    def retract_the_last_row(self):
        self.send()
        listing = subprocess.run(self.mesh.command("ada", "ls", "--versions", "gauge/level.csv"), capture_output=True, check=True)
        self.mesh.run("ada", "retract", json.loads(listing.stdout.splitlines()[0])["id"])

    def test_rows_that_drop_out_stay_listed_though_the_last_was_retracted(self):
        self.start_archives()
        with self.watching():
            for row in [b"1\n", b"2\n", b"-9\n"]:
                self.write(row)
        self.retract_the_last_row()
        self.log.write_bytes(b"1\n")
        with self.watching():
            self.write(b"3\n")
        self.assert_both_read(b"1\n3\n", [b"1\n2\n"], doubted=b"1\n2\n")

    def test_a_retracted_row_that_a_restored_card_saves_again_is_named(self):
        self.start_archives()
        with self.watching():
            self.write(b"1\n")
            self.send()
        self.take_image()
        with self.watching():
            self.write(b"-9\n")
        self.retract_the_last_row()
        self.put_image_back()
        self.send()
        with self.watching():
            self.write(b"3\n")
        self.assert_both_read(b"1\n-9\n3\n", doubted=b"1\n-9\n")

    def test_a_retracted_row_that_the_logger_writes_again_elsewhere_in_its_file_is_named(self):
        self.start_archives()
        with self.watching():
            for row in [b"1\n", b"-9\n"]:
                self.write(row)
        self.retract_the_last_row()
        self.log.write_bytes(b"20\n22\n-9\n")
        with self.watching():
            self.write(b"3\n")
        self.assert_both_read(b"20\n22\n-9\n3\n", [b"1\n"], doubted=b"1\n-9\n")

    def test_a_file_keeps_its_new_name_though_the_row_that_came_with_that_is_retracted(self):
        self.start_archives()
        earlier = self.log.with_name("new.csv")
        earlier.write_bytes(b"1\n")
        with self.watching():
            self.write(b"0\n")
            wait_until(lambda: b"new.csv" in subprocess.run(self.mesh.command("ada", "ls", "gauge/"), capture_output=True).stdout)
        earlier.replace(self.log)
        with open(self.log, "ab") as file:
            file.write(b"-9\n")
        with self.watching():
            wait_until(lambda: self.get().stdout == b"1\n-9\n")
        self.retract_the_last_row()
        for machine in ["ada", *self.mesh.archives]:
            self.mesh.run(machine, "sync")
        _, complaints, files = read(self.mesh.phrase, *(self.root / archive for archive in self.mesh.archives))
        self.assertEqual((self.get().stdout, files["gauge/level.csv"]), (b"1\n", b"1\n"))
        self.assertIn("gauge/level.csv has retracted parts", complaints)

    def rotate_and_go_back(self, is_the_gateways_card):
        rotated = self.log.with_name("level.csv.1")
        self.start_archives()
        with self.watching():
            self.write(b"1\n")
            self.write(b"2\n")
            self.send()
        self.take_image()
        self.log.rename(rotated)
        with self.watching():
            self.write(b"a\n")
        self.assert_both_read(b"a\n", [b"1\n2\n"])
        rotated.rename(self.log)
        if is_the_gateways_card:
            self.put_image_back()
            self.send()
        with self.watching():
            self.write(b"3\n")
        self.assert_both_read(b"1\n2\n3\n", [b"a\n"])
        self.rotate_to(b"x\n")
        self.assert_both_read(b"x\n", [b"a\n", b"1\n2\n3\n4\n"])

    def rotate_to(self, rows):
        with self.watching():
            self.write(b"4\n")
            self.log.rename(self.log.with_name("level.csv.2"))
            self.write(rows)

    def test_rows_stay_listed_that_a_loggers_card_from_before_a_rotation_lacks(self):
        self.rotate_and_go_back(is_the_gateways_card=False)

    def test_and_a_gateways(self):
        self.rotate_and_go_back(is_the_gateways_card=True)

    def test_so_do_rows_that_an_old_card_added_to_a_file_that_has_been_rotated_since(self):
        self.start_archives()
        with self.watching():
            self.write(b"1\n")
            self.send()
        self.take_image()
        with self.watching():
            self.write(b"2\n")
        self.assert_both_read(b"1\n2\n")
        self.log.write_bytes(b"1\n")
        self.put_image_back()
        self.send()
        self.rotate_to(b"x\n")
        self.assert_both_read(b"x\n", [b"1\n2\n", b"1\n4\n"], doubted=b"1\n2\n")

    def test_rows_that_one_card_gathered_and_its_copy_sent_later_conflict_only_since_that_was_put_back(self):
        with self.watching():
            for count in range(1, 4):
                with open(self.log, "ab") as file:
                    file.write(b"%d\n" % count)
                self.mesh.wait_until_saved(count)
        self.take_image()
        self.start_archives()
        with self.watching():
            wait_until(lambda: self.get().stdout == b"1\n2\n3\n")
            self.write(b"begun again\n", "wb")
            self.send()
        self.put_image_back()
        self.assert_both_read(b"begun again\n", [b"1\n2\n3\n"], doubted=b"1\n2\n3\n")
        said = subprocess.run(self.mesh.command("ada", "get", "gauge/level.csv", "-o", self.root / "out"), capture_output=True).stderr
        self.assertTrue(b"card was put back" in said and b"Another disk" not in said, said)

    def test_the_rows_that_another_card_of_its_era_added_to_a_log_are_listed(self):
        def copy(machine, to):
            shutil.copytree(self.root / machine, self.root / to / machine, ignore=shutil.ignore_patterns("*sock*"))

        @contextlib.contextmanager
        def archives_and_watcher():
            archives = [self.start(archive) for archive in self.mesh.archives]
            with self.watching():
                yield
            self.send()
            for process in archives:
                process.terminate()
                process.wait()

        with archives_and_watcher():
            self.write(b"1\n")
        machines = ["ada", "gauge", *self.mesh.archives]
        for machine in machines:
            copy(machine, "before")
        with archives_and_watcher():
            self.write(b"2\n")
        # The second card stays in the era, since its archives have never heard of the first one's row.
        (self.root / "first").mkdir()
        for machine in machines:
            (self.root / machine).rename(self.root / "first" / machine)
            (self.root / "before" / machine).rename(self.root / machine)
        self.log.write_bytes(b"1\n")
        with archives_and_watcher():
            for row in [b"3\n", b"4\n"]:
                self.write(row)
                self.send()
            self.write(b"x\n", "wb")
        folders = [root / archive for root in [self.root, self.root / "first"] for archive in self.mesh.archives]
        _, complaints, files = read(self.mesh.phrase, *folders)
        self.assertEqual(sorted(files.values()), [b"1\n2\n", b"1\n3\n4\n", b"x\n"])
        (branch,) = (name for name, rows in files.items() if rows == b"1\n2\n")
        (version,) = re.findall(rf"{branch} may have rows.*(\b[0-9a-f]{{64}})", complaints)
        out = self.root / "out"
        command = self.mesh.command("nobody", "recover", "read", "-o", out, *(f"--from={it}" for it in folders))
        command.remove("--json")
        said = subprocess.run(command, input=self.mesh.phrase, text=True, capture_output=True, timeout=PATIENCE_S).stderr
        self.assertEqual({str(it.relative_to(out)): it.read_bytes() for it in out.rglob("*.csv")}, files)
        self.assertRegex(said, rf"{branch} .*settle {version}")
