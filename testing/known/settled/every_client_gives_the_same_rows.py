"""Every way of reading gives each row that a logger wrote, once, whatever the logger and its gateway go through.

A random history grows, rotates, copies, merges and begins again some logs, and saves a table again and again. The
gateway is stopped, killed and wiped meanwhile. After each step, a kept mirror and the running followers must have
every row once. At the end, so must `get -r`, a follower that has slept, one that begins then, S3, Python, `recover
read` and the Python reader. Give other seeds as numbers.
"""

# Play: 400 s, steady

import atexit
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _client import put
from _gate import HEADER, Station
from _mesh import PROGRAM, ROOT, bm, csv, mesh, serve_s3, stop, verdict, within

import blindmesh

SEEDS = [int(it) for it in sys.argv[1:] if it.isdigit()] or [1, 2, 3, 4, 5, 6]
STEPS, PATIENCE_SECONDS = 12, 45


class Differs(Exception):
    pass


class Follower:
    """It keeps its rows with their bookmarks, as a database would."""

    def __init__(self, pattern):
        self.pattern, self.rows, self.bookmarks = pattern, [], {}

    def start(self):
        words = ["tail", "--follow", "--all", "--json", "--bookmarks", "-", self.pattern]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen([PROGRAM, "--dir", ROOT / "ada", *words], stdin=pipe, stdout=pipe, text=True)
        atexit.register(self.process.kill)
        self.process.stdin.writelines(self.bookmarks.values())
        self.process.stdin.close()
        self.thread = threading.Thread(target=self.store, daemon=True)
        self.thread.start()
        return self

    def store(self):
        unsaved = []
        for line in self.process.stdout:
            news = json.loads(line) if line.endswith("\n") else {}
            if "bookmark" in news:
                self.bookmarks[news["station"]], self.rows, unsaved = line, self.rows + unsaved, []
            elif news.get("ended"):
                unsaved.append(news["row"])

    def stop(self):
        self.process.kill()
        self.thread.join()
        return self


def rows_under(folder):
    return [row for path in folder.rglob("*") if path.is_file() for row in path.read_text().splitlines()]


class History:
    def __init__(self, seed):
        self.name, self.draw, self.written, self.steps = f"g{seed}", random.Random(seed), [], []
        self.gauge = Station(self.name, "--watch-gather-for", "0s", interval="100ms")
        self.table = HEADER

    def new_rows(self, count=None):
        text = csv(len(self.written), count or self.draw.choice([2, 2, 3, 5, 40, 3000]))
        self.written += text.splitlines()
        return text

    def log(self, name):
        self.gauge.add(name, ("" if (self.gauge / name).exists() else HEADER) + self.new_rows())

    def sync(self):
        self.gauge.sync(0.3)

    def grow(self):
        self.log(self.draw.choice(["level.csv", "today.csv", "year.csv"]))

    def make_room(self):
        for number in range(len(list(self.gauge.folder.glob("level.csv.*"))), 0, -1):
            (self.gauge / f"level.csv.{number}").rename(self.gauge / f"level.csv.{number + 1}")
        return self.gauge / "level.csv.1"

    def rotate(self):
        self.log("level.csv")
        (self.gauge / "level.csv").rename(self.make_room())
        self.log("level.csv")

    def write_after_a_rotation(self):
        self.rotate()
        self.sync()
        self.log("level.csv.1")

    def copy_and_truncate(self):
        shutil.copy(self.gauge / "level.csv", self.make_room())
        self.sync()
        os.truncate(self.gauge / "level.csv", 0)
        self.log("level.csv")

    def merge(self):
        self.gauge.add("year.csv", (self.gauge / "today.csv").read_text().removeprefix(HEADER))
        (self.gauge / "today.csv").unlink()
        self.sync()
        self.log("today.csv")

    def begin_again(self):
        (self.gauge / "level.csv").write_text(HEADER + self.new_rows(200))

    def move_in(self):
        self.log("incoming.raw")
        self.sync()
        self.log("incoming.raw")
        (self.gauge / "incoming.raw").rename(self.gauge / f"batch-{len(self.steps)}.csv")

    def save_the_table_again(self):
        self.table += self.new_rows()
        put("table.csv", self.table.encode(), self.name)

    def work_unseen(self, *deeds):
        self.draw.choice(deeds)()
        self.gauge.start()

    def kill(self):
        self.gauge.stop(signal.SIGKILL)
        self.work_unseen(self.grow, self.rotate)

    def wipe(self):
        self.gauge.stop()
        shutil.rmtree(ROOT / self.name / "data")
        # A new card cannot know of a rotation, so both names would be listed. K13 checks that with `rows`.
        self.work_unseen(self.grow, self.grow)

    def expect(self, client, rows):
        got, due = Counter(it for it in rows if it != HEADER.strip()), Counter(self.written)
        if got != due:
            lacks, extra = (sorted(int(row.split(",")[1]) for row in it.elements()) for it in (due - got, got - due))
            told = f"lacks {len(lacks)} rows {lacks[:3]}, and has {len(extra)} too many {extra[:3]}"
            raise Differs(f"{self.name}: {client} {told}, after {self.steps}")

    def expect_of(self, client, follower):
        within(PATIENCE_SECONDS, lambda: set(self.written) <= set(follower.rows))
        self.expect(f"{client} of {follower.pattern}", follower.rows)

    def expect_of_a_mirror(self, folder):
        bm("ada", "get", "-r", f"{self.name}/", "-o", ROOT / folder / self.name, check=False)
        self.expect(folder, rows_under(ROOT / folder / self.name))

    def play(self):
        patterns = [f"{self.name}/", f"{self.name}/*.csv"]
        awake, sleepy = [Follower(it).start() for it in patterns], [Follower(it) for it in patterns]
        deeds = [self.grow, self.rotate, self.write_after_a_rotation, self.copy_and_truncate, self.merge]
        deeds += [self.begin_again, self.move_in, self.save_the_table_again, self.kill, self.wipe]
        self.gauge.start()
        for name in "level.csv", "today.csv", "year.csv":
            self.log(name)
        self.sync()
        for _ in range(STEPS):
            # A gateway takes a file for a log once it has seen that grow.
            self.log("level.csv")
            self.log("today.csv")
            self.sync()
            deed = self.draw.choice(deeds)
            self.steps.append(f"{deed.__name__} at {len(self.written)}")
            deed()
            self.sync()
            self.expect_of_a_mirror("kept mirror")
            for follower, sleeper in zip(awake, sleepy, strict=True):
                self.expect_of("a follower", follower)
                if self.draw.random() < 0.3:
                    follower.stop().start()
                if self.draw.random() < 0.2:
                    self.expect_of("a follower that slept", sleeper.start())
                    sleeper.stop()
        for follower in sleepy + [Follower(it) for it in patterns]:
            self.expect_of("a late follower", follower.start())
        self.expect_of_a_mirror("new mirror")
        keys = [it["Key"] for it in s3.list_objects_v2(Bucket="blindmesh", Prefix=f"{self.name}/")["Contents"]]
        bodies = [s3.get_object(Bucket="blindmesh", Key=key)["Body"].read() for key in keys]
        self.expect("S3", b"".join(bodies).decode().splitlines())
        files = blindmesh.FileSystem(dir=str(ROOT / "ada")).cat(f"{self.name}/*")
        self.expect("Python", b"".join(files.values()).decode().splitlines())

    def expect_of_rescues(self):
        for folder in "recover read", "the Python reader":
            self.expect(folder, rows_under(ROOT / folder / self.name))


def differences(check):
    def of_one(history):
        try:
            return check(history)
        except (Differs, blindmesh.NotWhole, s3.exceptions.ClientError) as difference:
            return str(difference)

    with ThreadPoolExecutor(len(histories)) as pool:
        return [it for it in pool.map(of_one, histories) if it]


os.environ["PATH"] = f"{Path(PROGRAM).parent}{os.pathsep}{os.environ['PATH']}"
histories = [History(seed) for seed in SEEDS]
archives = mesh([it.name for it in histories])
s3 = serve_s3()
if found := differences(History.play):
    verdict(True, "\n".join(found))
stop(archives[0])
archive, phrase = ROOT / archives[0], (ROOT / "phrase").read_bytes()
bm(
    "nobody",
    "recover",
    "read",
    "--stale",
    "--from",
    archive,
    "--output",
    ROOT / "recover read",
    data=phrase,
    check=False,
)
reader = [sys.executable, "-B", "-m", "tools.reader.blindmesh_reader", "--out", ROOT / "the Python reader", archive]
subprocess.run(reader, input=phrase, stdout=subprocess.DEVNULL)
found = differences(History.expect_of_rescues)
verdict(found, "\n".join(found) or f"all gave the same {sum(len(it.written) for it in histories)} rows")
