"""Builds the wheel, installs it in a folder of its own, and reads the demo's mesh with the real libraries."""

import contextlib
import csv
import json
import os
import pickle
import runpy
import signal
import socket
import sqlite3
import subprocess
import sys
import sysconfig
import tempfile
import time
import unittest
import unittest.mock
import warnings
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("BLINDMESH_PROGRAMS", REPOSITORY / "target/debug"), "blindmesh").resolve()
STORM = "rain-gauge/2014/07/24.csv"
TABLE = (REPOSITORY / "crates/cli/src/demo/schwingbach.csv").read_text().splitlines()
ROWS = list(csv.DictReader(line for line in TABLE if not line.startswith("#")))
STORM_RAIN = [float(row["rain_mmday"]) for row in ROWS if row["time"].startswith("2014-07-24")]


def run(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, **options).stdout


def install(folder):
    """Returns the program that came with the wheel."""
    wheel = run(REPOSITORY / "scripts/build-wheel.sh", folder, PROGRAM).decode().strip()
    pip = [sys.executable, "-m", "pip", "--quiet", "--disable-pip-version-check"]
    run(*pip, "install", "--no-index", "--no-deps", "--ignore-installed", "--prefix", folder, wheel)
    os.environ["PYTHONPATH"] = sysconfig.get_path("platlib", vars={"platbase": folder})
    sys.path.insert(0, os.environ["PYTHONPATH"])
    return folder / "bin/blindmesh"


@contextlib.contextmanager
def demo(program, temporary):
    """Two of its five archives are dead by the time that it stays."""
    environment = {**os.environ, "TMPDIR": str(temporary)}
    with subprocess.Popen([program, "demo", "--stay"], stdout=subprocess.PIPE, env=environment) as process:
        try:
            assert any(b"Ctrl-C" in line for line in process.stdout), "the demo ended early"
            yield next(temporary.glob("*/ben")).parent
        finally:
            process.send_signal(signal.SIGINT)


class Reading(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.temporary = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.program = install(cls.temporary / "installed")
        cls.root = cls.enterClassContext(demo(cls.program, cls.temporary))
        os.environ["BLINDMESH_DIR"] = str(cls.root / "ben")

    def setUp(self):
        # It looks for file systems as it is imported, so that must come after the wheel.
        import fsspec

        self.mesh = fsspec.filesystem("blindmesh")
        self.enterContext(warnings.catch_warnings())
        warnings.simplefilter("ignore", sys.modules["blindmesh"].Doubt)

    def put(self, name, data):
        run(self.program, "--dir", self.root / "barometer", "put", "--wait", "--name", name, "-", input=data)
        return f"barometer/{name}"

    def enrol(self, role, name, *flags):
        folder, request, ticket = (self.temporary / f"{name}{ending}" for ending in ["", ".request", ".ticket"])
        request.write_bytes(run(self.program, "--dir", folder, "request", "--role", role, "--name", name))
        run(self.program, "--dir", self.root / "ada", "admit", "--role", role, *flags, "--out", ticket, request)
        run(self.program, "--dir", folder, "join", ticket)
        return folder

    def wait_for_size(self, name, size):
        deadline = time.monotonic() + 120
        while not (self.mesh.exists(name) and self.mesh.size(name) == size):
            self.assertLess(time.monotonic(), deadline, f"{name} never came to {size} bytes")
            time.sleep(0.2)

    def test_pandas(self):
        import pandas

        self.assertEqual(list(pandas.read_csv(f"blindmesh://{STORM}")["rain_mmday"]), STORM_RAIN)
        name = self.put("storm.parquet", pandas.DataFrame({"rain": STORM_RAIN}).to_parquet())
        self.assertEqual(list(pandas.read_parquet(f"blindmesh://{name}")["rain"]), STORM_RAIN)

    def test_polars(self):
        import polars

        with self.mesh.open(STORM) as file:
            self.assertEqual(list(polars.read_csv(file)["rain_mmday"]), STORM_RAIN)

    def test_xarray(self):
        import xarray

        name = self.put("storm.nc", bytes(xarray.Dataset({"rain": ("hour", STORM_RAIN)}).to_netcdf(engine="h5netcdf")))
        with xarray.open_dataset(f"blindmesh://{name}", engine="h5netcdf") as dataset:
            self.assertEqual(list(dataset["rain"].values), STORM_RAIN)

    def test_duckdb(self):
        import duckdb

        database = duckdb.connect()
        database.register_filesystem(self.mesh)
        found = database.sql("select count(*), max(gwhead_m) from read_csv('blindmesh://well/2014/*/*.csv')")
        self.assertEqual(found.fetchone(), (len(ROWS), max(float(row["gwhead_m"]) for row in ROWS)))

    def test_rows(self):
        import duckdb
        import polars

        import blindmesh

        table = blindmesh.rows("*/2014/", since=datetime(2014, 7, 24), until="2014-07-24", columns=["rain_mmday"])
        self.assertEqual(list(table.to_pandas()["rain_mmday"]), STORM_RAIN)
        self.assertEqual(polars.from_arrow(table)["time"][0], datetime(2014, 7, 24))
        folder = self.temporary / "dataset"
        run(self.program, "rows", "well/2014/", "-o", f"{folder}/")
        found = duckdb.execute("select count(*), max(gwhead_m) from read_parquet(?)", [f"{folder}/*/*.parquet"])
        self.assertEqual(found.fetchone(), (len(ROWS), max(float(row["gwhead_m"]) for row in ROWS)))

        name = self.put("odd.csv", b'"Time, GMT-04:00","Temp, C"\n2027-01-04 10:00,1\nwatchdog\n')
        self.assertRaises(blindmesh.NotWhole, blindmesh.rows, name)
        with self.assertWarnsRegex(blindmesh.Doubt, "watchdog"):
            (row,) = blindmesh.rows(name, columns=["Temp, C"], stale=True).to_pylist()
        self.assertEqual((row["time"].isoformat(), row["Temp, C"]), ("2027-01-04T14:00:00+00:00", 1))

    def test_the_example_plots_the_last_seven_days(self):
        picture = self.temporary / "hydrograph.png"
        said = run(sys.executable, "-W", "ignore", REPOSITORY / "python/examples/hydrograph.py", picture).decode()
        highest = max(float(row["gwhead_m"]) for row in ROWS[-168:])
        self.assertEqual(said, f"168 readings, from {ROWS[-168]['time']} to {ROWS[-1]['time']}; the highest is {highest} m\n")
        self.assertTrue(picture.read_bytes().startswith(b"\x89PNG"))

    def test_folders_globs_and_dates(self):
        days = [f"well/2014/07/{day}.csv" for day in range(20, 32)]
        self.assertIn("well", self.mesh.ls("/", detail=False))
        self.assertEqual(self.mesh.ls("well", detail=False), ["well/2014"])
        self.assertEqual(self.mesh.ls("well/2014/07/", detail=False), days)
        self.assertEqual((self.mesh.find("well"), self.mesh.find("wel"), self.mesh.find("well", maxdepth=2)), (days, [], []))
        self.assertEqual(self.mesh.glob("w*/*/07/3[01].csv"), days[-2:])
        self.assertEqual(self.mesh.glob("well/*"), ["well/2014"])
        self.assertEqual(self.mesh.glob("well/**/*.csv", until="2020-01-01"), [])
        self.assertEqual([self.mesh.isdir("well/2014"), self.mesh.isfile(days[0]), self.mesh.exists("well/20")], [True, True, False])
        self.assertRaises(FileNotFoundError, self.mesh.cat, "well/2014/07/32.csv")
        self.assertRaises(PermissionError, self.mesh.pipe, "ben/note.txt", b"")

    def test_a_folder_was_modified_when_its_newest_file_was(self):
        times = [file["mtime"] for file in self.mesh.ls("well/2014/07/")]
        self.assertEqual(self.mesh.modified("well/2014"), max(times))

    def test_a_glob_that_ends_with_a_slash_gives_only_folders(self):
        for name in ["slash/file", "slash/folder/file", "slash/both", "slash/both/file"]:
            self.put(name, b"1")
        self.assertEqual(self.mesh.glob("barometer/slash/*/"), ["barometer/slash/both", "barometer/slash/folder"])

    def test_a_glob_with_brackets_has_no_doubts_about_what_it_leaves_out(self):
        good, odd, bad = (self.put(f"bracket-{which}/a", b"1") for which in ["1", "{[", "3"])
        run(self.program, "--dir", self.root / "ada", "retract", bad)
        self.addCleanup(run, self.program, "--dir", self.root / "ada", "retract", "--undo", bad)
        warnings.filterwarnings("error", "(?s).*retracted")
        self.assertEqual(self.mesh.glob("barometer/bracket-[12]/*"), [good])
        self.assertEqual(self.mesh.glob("b[e]n/bracket-*/*"), [])
        for pattern in ["{[/*", "[{][[]/a", "[!9-1]?/a"]:
            self.assertEqual(self.mesh.glob(f"barometer/bracket-{pattern}"), [odd])
        self.assertRaises(sys.modules["blindmesh"].Doubt, self.mesh.glob, "barometer/bracket-[13]/*")

    def test_an_open_file_stays_one_version(self):
        name = self.put("odd [name]{*.txt", b"0123456789")
        with self.mesh.open(name, cache_type="none") as file:
            self.assertEqual(file.read(4), b"0123")
            self.put("odd [name]{*.txt", b"abcdefghijkl")
            self.assertEqual(file.read(), b"456789")
        self.assertEqual(self.mesh.cat_file(name, -2), b"kl")
        _, first = self.mesh.versions(name)
        self.assertEqual(self.mesh.cat_file(name, version=first["version"]), b"0123456789")
        self.assertEqual(self.mesh.cat_file(self.put("empty", b"")), b"")

    def test_an_open_file_stays_one_version_when_it_is_pickled(self):
        with self.mesh.open(self.put("pickled", b"0123456789")) as file:
            self.assertEqual(file.read(4), b"0123")
            self.put("pickled", b"abcdefghijkl")
            self.assertEqual(pickle.loads(pickle.dumps(file)).read(), b"456789")

    def test_an_open_file_fails_once_a_retraction_in_it_is_undone(self):
        logger, name, ada = self.temporary / "ford-logger", "ford/level.csv", [self.program, "--dir", self.root / "ada"]
        logger.mkdir()
        command = [self.program, "--dir", self.enrol("gateway", "ford"), "run", "--watch", logger, "--watch-gather-for", "0s"]
        self.addCleanup(self.enterContext(subprocess.Popen(command, stderr=subprocess.DEVNULL)).terminate)
        for rows in (1, 2, 3):
            with open(logger / "level.csv", "ab") as file:
                file.write(b"%d\n" % rows)
            self.wait_for_size(name, 2 * rows)
        parts = [part["id"] for part in map(json.loads, run(*ada, "ls", "--json", name).splitlines()) if part["size"]]
        run(*ada, "retract", parts[1])
        self.wait_for_size(name, 4)
        with self.mesh.open(name, cache_type="none") as file:
            self.assertEqual(file.read(2), b"1\n")
            run(*ada, "retract", "--undo", parts[1])
            self.wait_for_size(name, 6)
            self.assertRaisesRegex(sys.modules["blindmesh"].Error, "Read it again", file.read)

    def test_duckdb_reads_a_new_version_that_has_the_time_of_the_old(self):
        import duckdb
        import pandas

        database, file = duckdb.connect(), self.temporary / "same-time.parquet"
        database.register_filesystem(self.mesh)
        for level in (1, 2):
            pandas.DataFrame({"level": [level]}).to_parquet(file)
            os.utime(file, (1_700_000_000, 1_700_000_000))
            run(self.program, "--dir", self.root / "barometer", "put", "--wait", "--name", file.name, file)
            self.assertEqual(database.sql(f"from read_parquet('blindmesh://barometer/{file.name}')").fetchall(), [(level,)])

    def test_a_query_reads_one_version_of_a_name_that_is_saved_meanwhile(self):
        import duckdb
        import pandas

        database = duckdb.connect()
        database.register_filesystem(self.mesh)
        for name, encode in [("meanwhile.csv", "to_csv"), ("meanwhile.parquet", "to_parquet")]:
            file = self.temporary / name

            def save(level, rows):
                getattr(pandas.DataFrame({"level": [level] * rows}), encode)(file, index=False)
                os.utime(file, (1_700_000_000 + level, 1_700_000_000 + level))
                run(self.program, "--dir", self.root / "barometer", "put", "--wait", "--name", name, file)

            def query():
                return database.execute(f"select max(level), count(*) from 'blindmesh://barometer/{name}'").fetchone()

            def open_and_save(*arguments, really_open=self.mesh.open):
                opened = really_open(*arguments)
                if not saved:
                    saved.append(save(2, 500))
                return opened

            with self.subTest(name):
                saved = []
                save(1, 1000)
                with unittest.mock.patch.object(self.mesh, "open", open_and_save):
                    self.assertIn(query(), [(1, 1000), (2, 500)])
                self.assertEqual(query(), (2, 500))

    def test_pandas_reads_one_version_of_a_parquet_file_that_is_saved_meanwhile(self):
        import pandas

        def save(first):
            table = pandas.DataFrame({"level": range(first, first + 100)}, index=range(first, first + 100))
            return table, self.put("twice-opened.parquet", table.to_parquet(compression=None))

        def open_and_save(mesh, *arguments, really_open=type(self.mesh)._open, **options):
            opened = really_open(mesh, *arguments, **options)
            if not later:
                later.append(save(2000)[0])
            return opened

        (earlier, name), later = save(1000), []
        with unittest.mock.patch.object(type(self.mesh), "_open", open_and_save):
            self.assertTrue(pandas.read_parquet(f"blindmesh://{name}").equals(earlier))
        for _ in range(2):
            self.assertTrue(pandas.read_parquet(name, filesystem=self.mesh).equals(later[-1]))
            later.append(save(3000)[0])

    def test_a_version_among_the_file_systems_options_is_refused(self):
        import fsspec

        name = self.put("by-option", b"older")
        with self.assertRaisesRegex(TypeError, "open"):
            fsspec.open(f"blindmesh://{name}", version=self.mesh.info(name)["version"])

    def test_version_id_is_taken_for_version(self):
        name = self.put("by-version-id", b"older")
        older = self.mesh.info(name)["version"]
        self.put("by-version-id", b"the latest")
        with self.mesh.open(name, version_id=older) as file:
            self.assertEqual(file.read(), b"older")
        self.assertEqual(self.mesh.cat_file(name, version_id=older), b"older")
        self.assertEqual(self.mesh.info(name, version_id=older)["size"], 5)
        with self.assertRaises(TypeError):
            self.mesh.open(name, version=self.mesh.info(name)["version"], version_id=older)

    def test_a_result_that_is_left_open_holds_back_no_other_query_of_a_csv(self):
        import duckdb

        database = duckdb.connect()
        database.register_filesystem(self.mesh)
        query, save = "select max(level) from 'blindmesh://barometer/left-open.csv'", b"level\n%d\n"
        for level in range(2):
            self.put("left-open.csv", save % level)
            self.assertEqual(database.execute(query).fetchone(), (level,))
        self.put("left-open.csv", save % 2)
        self.assertEqual(database.cursor().execute(query).fetchone(), (2,))

    def test_a_loop_that_leaves_a_csv_open_on_another_cursor_is_refused_only_once(self):
        import duckdb

        database, answers = duckdb.connect(), []
        database.register_filesystem(self.mesh)
        for level, cursor in [(0, database.cursor()), (1, database.cursor()), (1, database.cursor())]:
            name = self.put("in-a-loop.csv", b"level\n%d\n" % level) if len(answers) < 2 else name
            try:
                answers.append((cursor.execute(f"select max(level) from 'blindmesh://{name}'").fetchone(), cursor))
            except duckdb.Error as error:
                answers.append(("NotWhole" in repr(error), cursor))
        self.assertEqual([answer for answer, _ in answers], [(0,), True, (1,)])

    def test_every_query_warns_while_an_unfinished_result_holds_an_older_version(self):
        import duckdb  # noqa: F401

        url = f"blindmesh://{self.put('unfinished', b'older')}"
        with self.mesh.open(url, "rb"), warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("default")
            self.mesh.modified(url)
            self.put("unfinished", b"the newer")
            with unittest.mock.patch("blindmesh.program.QUERY_PAUSE_SECONDS", float("inf")):
                for _ in range(3):
                    self.mesh.open(url, "rb").close()
        self.assertEqual(sum("saved again" in str(warning.message) for warning in caught), 3)

    def test_a_query_that_names_a_csv_twice_is_refused_two_versions(self):
        import duckdb

        database, opened = duckdb.connect(), []
        database.register_filesystem(self.mesh)
        table = f"from 'blindmesh://{self.put('named-twice.csv', b'1')}'"

        def save_and_open(*arguments, really_open=self.mesh.open):
            opened.append(len(opened) == 1 and self.put("named-twice.csv", b"2"))
            return really_open(*arguments)

        with unittest.mock.patch.object(self.mesh, "open", save_and_open):
            self.assertRaisesRegex(duckdb.Error, "NotWhole.*saved again", database.execute, f"{table} union {table}")
        self.assertEqual(database.execute(f"{table} union {table}").fetchall(), [(2,)])

    def test_a_query_that_opens_a_csv_three_times_in_turn_gets_one_version(self):
        import duckdb

        database, opened = duckdb.connect(config={"threads": 1}), []
        database.register_filesystem(self.mesh)
        table = f"from read_csv('blindmesh://{self.put('thrice.csv', b'1')}', columns = {{a: int}}, auto_detect = false)"

        def save_and_check(latest):
            opened.append(len(opened) == 1 and self.put("thrice.csv", b"2"))

        with unittest.mock.patch.object(self.mesh._listings, "check", save_and_check):
            self.assertEqual(database.execute(" union ".join([table] * 3)).fetchall(), [(1,)])

    def test_a_query_that_opens_a_name_twice_gets_one_version_and_others_get_the_latest(self):
        import duckdb  # noqa: F401

        name = self.put("twice", b"older")
        url = f"blindmesh://{name}"
        with self.mesh.open(url, "rb"):
            self.mesh.modified(url)
            self.put("twice", b"the newer")
            with self.assertWarnsRegex(sys.modules["blindmesh"].Doubt, "saved again"), self.mesh.open(url, "rb") as again:
                self.assertEqual((again.read(), self.mesh.size(url)), (b"older", 5))
            self.assertEqual((self.mesh.cat_file(url), self.mesh.size(name)), (b"the newer", 9))
        self.assertEqual(self.mesh.size(url), 9)

    def test_a_query_reads_the_rows_of_the_version_whose_columns_it_has_learnt(self):
        import duckdb

        def pause(rain: float) -> float:
            while pending:
                self.put("union/b.csv", pending.pop())
            return rain

        self.put("union/a.csv", b"rain,volts\n0,12.5\n")
        name = self.put("union/b.csv", b"rain,volts\n0.25,12.6\n")
        database, pending = duckdb.connect(config={"threads": 1}), [b"volts,rain\n12.6,0.5\n"]
        database.register_filesystem(self.mesh)
        database.create_function("pause", pause, side_effects=True)
        query = "select sum(pause(rain)) from read_csv('blindmesh://barometer/union/*.csv', union_by_name = true)"
        self.assertEqual([database.execute(query).fetchall() for _ in range(2)], [[(0.25,)], [(0.5,)]])
        database.execute("prepare rain as select sum(rain) from 'blindmesh://barometer/union/[ab].csv'")
        for rain in (1, 2, 3):
            self.put("union/b.csv", b"rain,volts\n%d,12.6\n" % rain)
            with self.mesh.open(f"blindmesh://{name}", "rb") as file:
                self.assertIn(b"%d," % rain, file.read())
            self.assertEqual(database.execute("execute rain").fetchall(), [(rain,)])

    def test_a_new_query_is_refused_the_older_version_that_an_unfinished_result_holds(self):
        import duckdb  # noqa: F401

        url = f"blindmesh://{self.put('held', b'older')}"
        with self.mesh.open(url, "rb"):
            self.mesh.modified(url)
            self.put("held", b"the newer")
            self.mesh.glob(url)
            self.assertRaises(sys.modules["blindmesh"].NotWhole, self.mesh.open, url, "rb")

    def test_an_unfinished_result_makes_way_for_its_own_threads_next_query_and_then_fails(self):
        import duckdb  # noqa: F401

        url, blindmesh = f"blindmesh://{self.put('left', b'older')}", sys.modules["blindmesh"]
        self.mesh.glob(url)
        with self.mesh.open(url, "rb") as left:
            self.mesh.modified(url)
            self.put("left", b"the newer")
            self.mesh.glob(url)
            with self.assertWarnsRegex(blindmesh.Doubt, "unfinished result"), self.mesh.open(url, "rb") as file:
                self.assertEqual(file.read(), b"the newer")
            self.assertRaises(blindmesh.NotWhole, left.read)

    def test_a_log_that_is_rotated_after_a_glob_is_not_left_out_in_silence(self):
        logger, name = self.temporary / "sluice-logger", "sluice/level.csv"
        logger.mkdir()
        (logger / "level.csv").write_bytes(b"level\n1.42\n")
        command = [self.program, "--dir", self.enrol("gateway", "sluice"), "run", "--watch", logger]
        command += ["--watch-gather-for", "0s", "--watch-interval", "100ms"]
        self.addCleanup(self.enterContext(subprocess.Popen(command, stderr=subprocess.DEVNULL)).terminate)
        self.wait_for_size(name, 11)
        narrow = type(self.mesh)()
        self.assertEqual([self.mesh.glob("sluice/level*"), narrow.glob("sluice/*.csv")], [[name], [name]])
        (logger / "level.csv").rename(logger / "level.csv.1")
        (logger / "level.csv").write_bytes(b"level\n1.5\n")
        self.wait_for_size(name, 10)
        self.wait_for_size(f"{name}.1", 11)
        self.assertRaisesRegex(sys.modules["blindmesh"].NotWhole, "level.csv.1", self.mesh.cat_file, name)
        self.assertEqual(narrow.cat_file(name), b"level\n1.5\n")
        self.assertEqual(len(self.mesh.cat("sluice/level*")), 2)

    def test_a_time_with_no_zone_is_local(self):
        name, hour = self.put("just-now", b"1"), timedelta(hours=1)
        self.addCleanup(time.tzset)
        for zone in ["NZST-12", "PST8"]:
            with unittest.mock.patch.dict(os.environ, TZ=zone):
                time.tzset()
                self.assertEqual(self.mesh.glob(name, since=datetime.now() - hour, until=datetime.now() + hour), [name])

    def test_a_relative_passphrase_file_is_found_from_the_callers_folder(self):
        import blindmesh

        with unittest.mock.patch.dict(os.environ, BLINDMESH_PASSPHRASE_FILE="phrase"):
            _, environment = blindmesh.FileSystem()._program._setting
        self.assertEqual(dict(environment)["BLINDMESH_PASSPHRASE_FILE"], os.path.abspath("phrase"))

    def test_the_example_stores_a_row_whole_whatever_separators_it_has(self):
        example, database = runpy.run_path(REPOSITORY / "python/examples/rows_to_sqlite.py"), sqlite3.connect(":memory:")
        self.addCleanup(database.close)
        database.executescript(example["SCHEMA"])
        example["store"]([json.dumps({"name": "a/b", "file": "f", "offset": 0, "row": "a\x85b,\x1e1", "ended": True})], database)
        self.assertEqual(json.loads(*database.execute("SELECT fields FROM rows").fetchone()), ["a\x85b", "\x1e1"])

    def test_a_station_is_asked_about_without_those_whose_names_begin_with_its_own(self):
        program = self.mesh._program
        with unittest.mock.patch.object(program, "lines", wraps=program.lines) as lines:
            self.assertTrue(self.mesh.isdir("well") and self.mesh.find("well"))
        self.assertEqual({call.args[-1] for call in lines.call_args_list if "--exact" not in call.args}, {"well/"})

    def test_a_file_that_grows_while_it_is_open_ends_where_it_did(self):
        logger, name = self.temporary / "logger", "weir/level.csv"
        logger.mkdir()
        (logger / "level.csv").write_bytes(b"level\n1.42\n")
        command = [self.program, "--dir", self.enrol("gateway", "weir"), "run", "--watch", logger]
        command += ["--watch-gather-for", "0s"]
        self.addCleanup(self.enterContext(subprocess.Popen(command, stderr=subprocess.DEVNULL)).terminate)
        self.wait_for_size(name, 11)
        version = self.mesh.info(name)["version"]
        with self.mesh.open(name) as file, open(logger / "level.csv", "ab", buffering=0) as rows:
            rows.write(b"1.57\n")
            self.wait_for_size(name, 16)
            self.assertEqual(file.read(), b"level\n1.42\n")
        self.assertEqual(self.mesh.cat(name), b"level\n1.42\n1.57\n")
        self.assertEqual(self.mesh.cat_file(name, version=version), b"level\n1.42\n")
        self.assertRaises(FileNotFoundError, self.mesh.info, STORM, version)

    def test_no_process_is_started_for_each_call(self):
        import pandas

        with unittest.mock.patch("subprocess.Popen", wraps=subprocess.Popen) as started:
            for _ in range(20):
                pandas.read_csv(f"blindmesh://{STORM}")
        self.assertLess(started.call_count, 10)

    def test_a_program_that_cannot_be_started_does_not_pass_for_a_missing_file(self):
        import blindmesh

        sys.modules["blindmesh.relays"]._end_all()
        with unittest.mock.patch("subprocess.Popen", side_effect=FileNotFoundError):
            self.assertRaises(blindmesh.Error, self.mesh.exists, STORM)
        self.assertTrue(self.mesh.exists(STORM))

    def test_a_relay_that_is_killed_is_replaced_and_a_fork_has_its_own(self):
        import multiprocessing

        expected = self.mesh.cat_file(STORM)
        with multiprocessing.get_context("fork").Pool(3) as forks:
            self.assertEqual(set(forks.map(self.mesh.cat_file, [STORM] * 12)), {expected})
        for idle in sys.modules["blindmesh.relays"]._IDLE.values():
            for relay in idle:
                relay._process.kill()
        self.assertEqual(self.mesh.cat_file(STORM), expected)

    def test_reads_go_on_while_the_node_is_started_and_once_it_is_stopped(self):
        import blindmesh

        laptop, expected = self.enrol("analyst", "desk"), self.mesh.cat_file(STORM)
        mesh, deadline = blindmesh.FileSystem(laptop), time.monotonic() + 120
        self.assertEqual(mesh.cat_file(STORM), expected)
        with subprocess.Popen([self.program, "--dir", laptop, "run"], stderr=subprocess.DEVNULL) as node:
            try:
                while not (laptop / "run/socket").exists():
                    self.assertEqual(mesh.cat_file(STORM), expected)
                    self.assertLess(time.monotonic(), deadline, "the node never got its folder")
                self.assertEqual(mesh.cat_file(STORM), expected)
            finally:
                node.terminate()
        self.assertEqual(mesh.cat_file(STORM), expected)

    def test_many_threads_read_at_once(self):
        with ThreadPoolExecutor(8) as threads:
            self.assertEqual(len(set(threads.map(self.mesh.cat_file, [STORM] * 16))), 1)

    def test_a_guest_sees_only_its_station(self):
        import blindmesh

        name, laptop = self.put("shared.csv", b"1.42\n"), self.enrol("guest", "student", "--stations", "baro*")
        run(self.program, "--dir", self.root / "ada", "sync")
        guest = blindmesh.FileSystem(laptop)
        self.assertEqual(guest.ls("", detail=False), ["barometer"])
        self.assertEqual(guest.cat("*/shared.csv"), {name: b"1.42\n"})
        self.assertRaisesRegex(blindmesh.Error, "not invited", guest.cat_file, STORM)

    def test_with_no_archive_in_reach_nothing_is_called_missing(self):
        import blindmesh

        laptop = self.enrol("analyst", "train")
        (laptop / "config.toml").write_text('proxy = "socks5://127.0.0.1:1"\n')
        offline = blindmesh.FileSystem(laptop)
        for ask in [offline.exists, offline.glob, offline.cat]:
            self.assertRaises(blindmesh.NotWhole, ask, STORM)
        with self.assertWarns(blindmesh.Doubt):
            self.assertFalse(blindmesh.FileSystem(laptop, stale=True).exists(STORM))

    def test_a_later_query_warns_again_of_what_an_earlier_one_did(self):
        import blindmesh

        laptop = self.enrol("analyst", "notebook")
        (laptop / "config.toml").write_text('proxy = "socks5://127.0.0.1:1"\n')
        offline = blindmesh.FileSystem(laptop, stale=True)
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("default", blindmesh.Doubt)
            offline.ls("")
            for _ in range(2):
                time.sleep(2 * blindmesh.program.QUERY_PAUSE_SECONDS)
                before = len(caught)
                offline.ls("")
                self.assertGreater(len(caught), before)

    def test_where_packets_vanish_only_the_first_call_waits_for_the_archives(self):
        import blindmesh

        laptop = self.enrol("analyst", "tunnel")
        run(self.program, "--dir", laptop, "pin", STORM, stderr=subprocess.DEVNULL)
        expected, silent = self.mesh.cat(STORM), self.enterContext(socket.create_server(("127.0.0.1", 0)))
        (laptop / "config.toml").write_text(f'proxy = "socks5://127.0.0.1:{silent.getsockname()[1]}"\n')
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always", blindmesh.Doubt)
            self.assertEqual(blindmesh.FileSystem(laptop, stale=True).cat_file(STORM), expected)
        first, *later = (str(warning.message) for warning in caught)
        self.assertIn("no archive in reach", first)
        self.assertTrue(later and all("No archive was asked" in said for said in later), later)
