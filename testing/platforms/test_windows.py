"""The Windows program under wine, as the admin and analyst of a mesh of Linux machines."""

import json
import os
import re
import shlex
import subprocess
import sys
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3

from .machines import TIMEOUT_S, MeshTest, command, free_port, wait_until

REPOSITORY = Path(__file__).resolve().parents[2]

# What Windows would take for a device, a stream, a drive or a way out, or would trim; and the file that each becomes.
AWKWARD = {
    "CON": "%43ON",
    "aux.csv": "%61ux.csv",
    "NUL/level.csv": "%4EUL/level.csv",
    "a": "a",
    "a:b": "a%3Ab",
    "a%3Ab": "a%253Ab",
    "a.": "a%2E",
    "a ": "a%20",
    "a*": "a%2A",
    "..\\..\\x": "..%5C..%5Cx",
    ".. /x": "..%20/x",
    "C:\\x": "C%3A%5Cx",
    "\\\\host\\share": "%5C%5Chost%5Cshare",
    "nível/水位.csv": "nível/水位.csv",
    "/".join(["long" * 30] * 4): "/".join(["long" * 30] * 4),
}


def files_under(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


class Windows(MeshTest):
    def setUp(self):
        self.found("windows", ["x86_64"] * 3, ["x86_64"])
        self.ada, [self.gauge] = self.analyst, self.gateways
        self.ada.run("sync")
        self.gauge.start()

    def save(self, name, contents):
        self.gauge.run("put", "--wait", "--name", name, "-", input=contents)
        return f"{self.gauge.name}/{name}"

    def test_every_command_works_with_no_node_running(self):
        self.use_every_command()

    def test_every_command_works_through_the_running_node(self):
        self.ada.start()
        self.ada.run("sync")
        self.assertEqual(self.ada.json("write-off"), [{"objects": 0, "synced": True}])
        self.use_every_command()

        # These have tests of their own below.
        elsewhere = {"request", "join", "run", "events", "test-notify", "s3-credentials", "demo", "help"}
        listed = re.findall(r"^  ([a-z][a-z0-9-]+)  ", self.ada.run("--help").decode(), re.MULTILINE)
        self.assertGreater(len(listed), 30)
        self.assertEqual(set(listed) - elsewhere - self.ada.commands_used, set())

    def use_every_command(self):
        self.read_and_save()
        self.run_the_fleet()
        self.carry_by_courier()
        self.administer()
        self.recover()
        self.ada.stop()
        self.protect_the_keys()

    def read_and_save(self):
        ada, name = self.ada, self.save("level.csv", b"1.42\r\n\x1a\n")
        self.assertEqual(ada.run("get", name), b"1.42\r\n\x1a\n")
        (self.folder / "notes/2027").mkdir(parents=True)
        (self.folder / "notes/2027/weir.txt").write_bytes(b"silted up")
        ada.run("put", "--wait", self.folder / "notes")
        self.assertEqual([it["name"] for it in ada.json("ls", "--names")], ["ada/notes/2027/weir.txt", name])
        ada.run("get", "ada/notes/2027/weir.txt", "-o", self.folder / "copy.txt")
        self.assertEqual((self.folder / "copy.txt").read_bytes(), b"silted up")
        self.assertEqual(ada.json("pin", self.gauge.name + "/")[0]["objects"], 1)
        ada.run("unpin", "--all")
        self.assertEqual(ada.json("status")[0]["objects"]["unreplicated"], 0)
        self.assertEqual(ada.json("verify")[0]["damaged"], 0)
        self.assertEqual(ada.json("expect", self.gauge.name, "--within", "1h")[0]["limit_s"], 3600)
        self.assertEqual([it["station"] for it in ada.json("stations")], [self.gauge.name])
        self.assertIn(b"Register-ArgumentCompleter", ada.run("completions", "powershell"))

    def run_the_fleet(self):
        ada, station, program = self.ada, self.gauge.name, self.folder / "weir.cr1"
        self.assertEqual(ada.run("tail", "-n", "1", self.save("flow.csv", b"3.1\n3.2\n")).split()[-1], b"3.2")
        self.assertEqual(ada.json("du", station + "/")[-1], {"folder": "", "files": 2, "size": 16})

        program.write_bytes(b"BeginProg\r\n")
        ada.run("set", station, "monthly-budget=2GB")
        ada.run("send", station, program)
        self.gauge.run("sync")
        wait_until(lambda: all(it["state"] != "waiting" for it in ada.json("orders")))
        self.assertEqual([it["state"] for it in ada.json("orders")], ["applied"] * 2)
        self.assertEqual((self.gauge.dir / "inbox/weir.cr1").read_bytes(), program.read_bytes())

        ada.run("librarian", "appoint", "ada")
        ada.run("librarian", "update")
        self.assertFalse(ada.json("librarian", "check")[0]["false_manifests"])
        ada.run("librarian", "dismiss", "ada")
        self.assertEqual(ada.json("copies", "--dry-run", "3")[0]["archives"], 3)
        self.assertFalse(ada.json("drain", "--undo", self.archives[0].name)[0]["draining"])

    def carry_by_courier(self):
        self.gauge.stop()
        self.gauge.run("put", "--name", "carried.csv", "-", input=b"1.57")
        self.gauge.run("export", self.folder / "inward.courier")
        self.assertEqual(self.ada.json("import", self.folder / "inward.courier")[0]["delivered"], 1)
        self.ada.run("export", self.folder / "outward.courier")
        self.gauge.run("import", self.folder / "outward.courier")
        self.assertEqual(self.gauge.json("status")[0]["objects"]["unreplicated"], 0)

    def administer(self):
        ada, name = self.ada, f"{self.gauge.name}/carried.csv"
        ada.run("retract", name)
        self.assertEqual(ada.attempt("get", name).returncode, 1)
        ada.run("retract", "--undo", name)
        ada.run("settle", ada.json("ls", "--exact", name)[0]["id"])
        self.assertEqual(ada.json("allow", "1GB")[0]["monthly_bytes"], 10**9)
        ada.run("remove", "--yes", "--trust-nothing", self.gauge.name)
        self.assertEqual([it["name"] for it in ada.json("members") if it["removed"]], [self.gauge.name])
        self.assertNotEqual(ada.attempt("get", name).returncode, 0)
        ada.run("vouch", self.gauge.name)
        self.assertEqual(ada.run("get", name), b"1.57")

        [ben] = self.enrol("analyst", ["windows"], "--admin")
        ada.run("sync")
        self.enrol("gateway", ["x86_64"], admin=ben, prefix="kept")
        ben.run("sync")
        ada.run("remove", "--yes", ben.name)
        self.assertEqual(ada.json("keep", "--yes", "--admitted-by", ben.name)[0]["kept"], ["kept-0"])
        self.assertEqual(ada.json("readmit", "--all")[0]["admitted"], [])

    def recover(self):
        phrase, archive, cara = self.phrase.encode(), self.archives[0], self.machine("windows", "cara")
        cara.run("recover", "join", "--name", "cara", "--from", archive.dir / "identity/roster", input=phrase)
        cara.run("sync")
        self.assertEqual(cara.run("get", "ada/notes/2027/weir.txt"), b"silted up")
        self.ada.run("recover", "keys", input=phrase)
        self.ada.run("recover", "restate", "--yes", "--without", "cara", input=phrase)
        archive.stop()
        cara.run(
            "recover", "read", "--stale", "--from", archive.dir, "-o", self.folder / "rescued", "ada/", input=phrase
        )
        self.assertEqual(files_under(self.folder / "rescued"), {"ada/notes/2027/weir.txt": b"silted up"})

    def protect_the_keys(self):
        file = self.folder / "passphrase.txt"
        file.write_bytes(b"heron\r\n")
        self.ada.run("passphrase", "--from", file)
        self.assertIn(b"needs a passphrase", self.ada.attempt("members").stderr)
        self.ada.run("members", env={**os.environ, "BLINDMESH_PASSPHRASE_FILE": self.ada.spell(file)})

    def test_a_request_and_a_ticket_survive_powershell_and_notepad(self):
        ben, request, ticket = self.machine("windows", "ben"), self.folder / "ben.request", self.folder / "ben.ticket"
        line = ben.run("request", "--role", "analyst", "--name", "ben").decode()
        request.write_text(line, encoding="utf-16", newline="\r\n")
        self.ada.run("admit", "--role", "analyst", "--out", ticket, request)
        ticket.write_text(ticket.read_text(), encoding="utf-8-sig", newline="\r\n")
        self.assertEqual(ben.json("join", ticket)[0]["name"], "ben")

    def test_the_node_serves_s3_the_dashboard_events_and_messages(self):
        s3_port, http_port, message = free_port(), free_port(), self.folder / "title.txt"
        notify = f'command:echo %BLINDMESH_TITLE%> "{self.ada.spell(message)}"'
        self.ada.start("--s3", s3_port, "--http", http_port, "--notify", notify)
        with subprocess.Popen(self.ada.command("--json", "events"), stdout=subprocess.PIPE) as events:
            self.assertEqual(json.loads(events.stdout.readline())["event"], "following")
            self.ada.run("allow", "1GB")
            self.assertIn("roster", (json.loads(line)["event"] for line in events.stdout))
            events.kill()

        name = self.save("level.csv", b"1.42")
        [keys] = self.ada.json("s3-credentials")
        s3 = boto3.client(
            "s3",
            endpoint_url=f"http://127.0.0.1:{s3_port}",
            aws_access_key_id=keys["access_key"],
            aws_secret_access_key=keys["secret_key"],
        )
        self.addCleanup(s3.close)
        self.assertEqual(s3.get_object(Bucket="blindmesh", Key=name)["Body"].read(), b"1.42")
        large = self.folder / "survey.bin"
        large.write_bytes(os.urandom(20 << 20))
        s3.upload_file(large, "blindmesh", "ada/survey.bin")
        self.assertEqual(self.ada.run("get", "ada/survey.bin"), large.read_bytes())
        listed = s3.list_objects_v2(Bucket="blindmesh")["Contents"]
        self.assertEqual([it["Key"] for it in listed], ["ada/survey.bin", name])

        for page, expected in [("/", b"<html"), ("/metrics", self.gauge.name.encode())]:
            with urllib.request.urlopen(f"http://127.0.0.1:{http_port}{page}") as answer:
                self.assertIn(expected, answer.read())
        self.ada.run("test-notify")
        self.assertIn("blindmesh", message.read_text())

    def test_the_demo_runs(self):
        self.ada.run("demo", stdin=subprocess.DEVNULL)

    def test_no_name_leaves_the_folder_or_takes_anothers_file(self):
        for name in AWKWARD:
            self.save(name, name.encode())
        outer = self.folder / "outer"
        mirror = ["get", "-r", f"{self.gauge.name}/", "-o", outer / "inner/copies"]
        self.ada.run(*mirror)
        expected = {f"inner/copies/{self.gauge.name}/{file}": name.encode() for name, file in AWKWARD.items()}
        self.assertEqual(files_under(outer), expected)
        self.assertEqual(self.ada.json(*mirror), [], "each copy is known to be current")

    def test_of_names_that_differ_only_in_case_the_later_is_refused_in_any_run(self):
        copies = self.folder / "copies"
        first = self.save("level.csv", b"1.42")
        self.ada.run("get", "-r", first, "-o", copies)
        for pattern in [self.save("LEVEL.csv", b"9.99"), f"{self.gauge.name}/"]:
            done = self.ada.attempt("get", "-r", pattern, "-o", copies)
            self.assertEqual(done.returncode, 1)
            self.assertIn(b"LEVEL.csv: this disk takes its name for another's", done.stderr)
            self.assertEqual(files_under(copies), {first: b"1.42"})

    def test_a_copy_follows_a_file_as_it_grows_and_is_replaced(self):
        logger, copies = self.folder / "logger", self.folder / "copies"
        logger.mkdir()
        self.gauge.stop()
        self.gauge.start("--watch", logger, "--watch-gather-for=0s")
        follow = self.ada.command("get", "-r", "--follow", f"{self.gauge.name}/", "-o", copies)
        with subprocess.Popen(follow, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as follower:
            self.addCleanup(follower.kill)
            for mode, rows in [("ab", b"1.42\n"), ("ab", b"1.57\n"), ("wb", b"0.10\n")]:
                with open(logger / "level.csv", mode) as file:
                    file.write(rows)
                expected, copy = (logger / "level.csv").read_bytes(), copies / self.gauge.name / "level.csv"
                wait_until(lambda: copy.exists() and copy.read_bytes() == expected)
            follower.kill()

    def test_keys_are_private_in_a_folder_that_anyone_can_read(self):
        """wine keeps a file's access list as its Unix mode."""
        ben = self.machine("windows", "ben")
        ben.dir.mkdir()
        ben.run("init", "--name", "ben", umask=0)
        keys = list((ben.dir / "identity").iterdir())
        self.assertIn("opening.key", [path.name for path in keys])
        self.assertEqual([path for path in [ben.dir / "identity", *keys] if path.stat().st_mode & 0o007], [])
        self.ada.run("export", self.folder / "ordinary", umask=0)
        self.assertTrue((self.folder / "ordinary").stat().st_mode & 0o004, "so any other file is not")

    def test_all_that_was_acknowledged_survives_kills_under_load(self):
        def save(writer):
            """Until the node is killed. Each writer has a pipe of its own, and reads back as well."""
            for number in range(1000):
                if self.ada.node is None:
                    return
                name, contents = f"{writer}/{number}", os.urandom(1 << number % 20)
                if self.ada.attempt("put", "--name", name, "-", input=contents).returncode == 0:
                    acknowledged[f"ada/{name}"] = contents
                read = self.ada.attempt("get", reading)
                self.assertTrue(read.returncode != 0 or read.stdout == b"1.42", read.stdout)

        acknowledged, reading = {}, self.save("level.csv", b"1.42")
        for life in range(1, 5):
            self.ada.start()
            with ThreadPoolExecutor(8) as threads:
                writers = [threads.submit(save, f"{life}-{number}") for number in range(8)]
                wait_until(lambda: len(acknowledged) >= 150 * life or any(it.done() for it in writers))
                self.ada.kill()
            for writer in writers:
                writer.result(TIMEOUT_S)
        self.assertGreaterEqual(len(acknowledged), 600)

        self.assertEqual(self.ada.json("verify")[0]["damaged"], 0)
        [linux] = self.enrol("analyst", ["x86_64"])
        self.ada.run("sync")
        for reader in [self.ada, linux]:
            copies = self.folder / f"read-by-{reader.name}"
            reader.run("sync")
            reader.run("get", "-r", "ada/", "-o", copies)
            read = files_under(copies)
            self.assertEqual([name for name, contents in acknowledged.items() if read.get(name) != contents], [])

    def test_a_laptop_that_keeps_everything_repairs_its_rotten_files(self):
        """Windows, unlike Linux, refuses to delete or replace some files while they are open."""
        files = {name: os.urandom(size) for name, size in [("small", 5000), ("large", 5 << 20)]}
        names = {self.save(name, contents): contents for name, contents in files.items()}
        self.ada.start("--keep", "all")
        self.ada.run("pin", self.gauge.name + "/")
        wait_until(lambda: self.ada.json("status")[0]["objects"]["held"] == len(files))
        self.ada.stop()
        for pattern in ["large/*", "segments/*", "index.db", "*/catalog.sqlite", "*/pins.sqlite"]:
            [path] = (self.ada.dir / "data").glob(pattern)
            with path.open("r+b") as file:
                file.seek(1000)
                file.write(b"\xff" * 50_000 if path.suffix else b"rot")

        self.ada.start("--keep", "all")
        self.ada.attempt("verify")
        self.ada.run("sync")
        wait_until(lambda: self.ada.json("status")[0]["objects"]["held"] == len(files))
        self.assertEqual(self.ada.json("verify")[0]["damaged"], 0)
        self.assertEqual({name: self.ada.run("get", name) for name in names}, names)
        self.assertEqual({it["code"] for it in self.ada.json("status")[0]["alerts"]} - {"damaged"}, set())

    def test_the_python_package_reads_through_the_windows_program(self):
        """The Python is Linux's, so this shows only that the program takes its arguments and answers as it expects."""
        name = self.save("odd [name]{*\\.csv", b"level\r\n1.42\r\n")
        program = self.folder / "bin/blindmesh"
        program.parent.mkdir()
        program.write_text(f'#!/bin/sh\nexec {shlex.join(command("windows"))} "$@"\n')
        program.chmod(0o755)
        script = "import blindmesh, sys; mesh = blindmesh.FileSystem(sys.argv[1]); [name] = mesh.find(''); "
        script += "print(name, mesh.cat_file(name))"
        environment = {"PATH": f"{program.parent}:{os.environ['PATH']}", "PYTHONPATH": str(REPOSITORY / "python")}
        said = subprocess.check_output([sys.executable, "-c", script, self.ada.dir], env=os.environ | environment)
        self.assertEqual(said.decode(), name + " b'level\\r\\n1.42\\r\\n'\n")
