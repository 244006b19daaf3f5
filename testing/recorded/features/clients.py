"""What users do. Each call writes down what it sent and what came back, and judges nothing."""

import hashlib
import random
import sqlite3
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from ..fleet import Answer, Machine

# Each ordered file begins with this, so that it can be looked for on the archives' disks.
SECRET = b"a-program-for-the-logger"
SIZES = {"alarms/high.txt": 200, "debug.log": 3_000, "photo.jpg": 150_000, "table.bin": 400_000, "clip.mp4": 20_000}


def sha(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


def note(kind: str, machine: Machine, answer: Answer, **facts: Any) -> Answer:
    machine.fleet.record.add(kind, who=machine.name, **answer.facts, **facts)
    return answer


def ask(kind: str, machine: Machine, *words: Any, **facts: Any) -> Answer:
    answer = machine.call(*words, "--json")
    return note(kind, machine, answer, lines=answer.lines(), **facts)


class Station:
    """A gateway, and a logger whose own card never fails."""

    def __init__(self, gateway: Machine, journal_mode: str) -> None:
        self.gateway, self.name, self.record = gateway, gateway.name, gateway.fleet.record
        self.folder = Path(gateway.config["watch"])
        self.folder.mkdir()
        (self.folder / "ignored.bak").write_text("1,2\n")
        self.rows, self.commits = 0, 0
        self.table = bytearray(random.Random(self.name).randbytes(SIZES["table.bin"]))
        self.database = sqlite3.connect(self.folder / "log.db", timeout=0, check_same_thread=False)
        self.database.executescript(
            f"PRAGMA journal_mode = {journal_mode}; PRAGMA synchronous = OFF; PRAGMA wal_autocheckpoint = 20;"
            "CREATE TABLE readings (data); CREATE TABLE total (n); INSERT INTO total VALUES (0);"
        )

    def log(self, dice: random.Random) -> None:
        row = f"{self.rows},{self.name},{dice.getrandbits(64)}"
        t0 = self.record.now()
        with open(self.folder / "level.csv", "ab", buffering=0) as file:
            file.write(row[:9].encode())
            time.sleep(0.03)
            file.write(row[9:].encode() + b"\n")
        self.record.add("row", who=self.name, row=row, t0=t0)
        self.rows += 1
        if dice.random() < 0.01:
            (self.folder / "level.csv").rename(self.folder / f"level-{self.rows}.csv")
            self.record.add("rotation", who=self.name, rows=self.rows)

    def commit(self, dice: random.Random) -> None:
        with self.database:
            self.database.execute("INSERT INTO readings VALUES (?)", [dice.randbytes(1500)])
            self.database.execute("UPDATE total SET n = n + 1")
        self.commits += 1
        self.record.add("commit", who=self.name, n=self.commits)

    def change_survey(self, dice: random.Random) -> None:
        """Only a watched file goes as a delta."""
        self.table[-16:] = dice.randbytes(16)
        (self.folder / "survey.bak").write_bytes(self.table)
        (self.folder / "survey.bak").rename(self.folder / "survey.bin")
        self.sync(limit_s=60)

    def put(self, dice: random.Random, name: str, wait: bool) -> None:
        if name == "table.bin":
            at = dice.randrange(len(self.table) - 16)
            self.table[at : at + 16] = dice.randbytes(16)
        data = bytes(self.table) if name == "table.bin" else dice.randbytes(SIZES.get(name, 2_000))
        with tempfile.NamedTemporaryFile(dir=self.gateway.fleet.root, buffering=0) as file:
            file.write(data)
            answer = self.gateway.call("put", "--json", "--name", name, file.name, *["--wait"] * wait, limit=30)
        ids = [line["id"] for line in answer.lines()]
        note("put", self.gateway, answer, name=f"{self.name}/{name}", sha=sha(data), wait=wait, ids=ids)

    def sync(self, limit_s: int = 10) -> Answer:
        answer = self.gateway.call("sync", "--allow-held-back", "--timeout", f"{limit_s}s")
        return note("sync", self.gateway, answer, limit_s=limit_s)

    def look_in_inbox(self) -> None:
        with self.gateway.used(), suppress(FileNotFoundError):
            files = {path.name: sha(path.read_bytes()) for path in (self.gateway.dir / "inbox").glob("*.cr1")}
            self.record.add("inbox", who=self.name, files=files)


def get(reader: Machine, name: str, *flags: str) -> None:
    answer = reader.call("get", name, *flags, limit=30)
    note("get", reader, answer, name=name, flags=flags, sha=sha(answer.out), size=len(answer.out))


def get_rows(reader: Machine, station: str, *flags: str) -> None:
    with tempfile.TemporaryDirectory(dir=reader.fleet.root) as folder:
        answer = reader.call("get", "-r", f"{station}/level*", "-o", folder, *flags, limit=30)
        files = {path.name: path.read_text() for path in Path(folder).rglob("level*.csv")}
    note("rows", reader, answer, station=station, flags=flags, files=files)


def tail(reader: Machine, station: str, *flags: str) -> None:
    answer = reader.call("tail", "-n", "3", "--json", f"{station}/level*", *flags, limit=30)
    note("tail", reader, answer, station=station, flags=flags, lines=answer.lines())


def query(reader: Machine, station: str, *flags: str) -> None:
    found: list[Any] = []
    with tempfile.TemporaryDirectory(dir=reader.fleet.root) as folder:
        answer = reader.call("get", f"{station}/log.db", "-o", f"{folder}/log.db", *flags, limit=30)
        if answer.code == 0:
            questions = "PRAGMA integrity_check", "SELECT count(*) FROM readings", "SELECT n FROM total"
            try:
                with closing(sqlite3.connect(f"{folder}/log.db")) as database:
                    found = [database.execute(question).fetchone()[0] for question in questions]
            except sqlite3.Error as error:
                found = [str(error), None, None]
    note("query", reader, answer, station=station, flags=flags, found=found)


def send(admin: Machine, dice: random.Random) -> str:
    path, data = admin.fleet.root / f"{dice.getrandbits(48):x}.cr1", SECRET + dice.randbytes(dice.randrange(200_000))
    path.write_bytes(data)
    ask("send", admin, "send", "*", path, file=path.name, sha=sha(data))
    return path.name


def set_budget(admin: Machine, dice: random.Random, *flags: str) -> int:
    megabytes = dice.randrange(100_000, 900_000)
    ask("set", admin, "set", "*", f"monthly-budget={megabytes}MB", *flags, budget=megabytes * 10**6, flags=flags)
    return megabytes * 10**6
