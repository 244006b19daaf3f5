"""Plays one seed on a mesh of real processes, and writes what happened as JSON lines, for judge.py."""

import json
import os
import random
import re
import resource
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from pathlib import Path

from ..fleet.disks import sh, spoil
from ..fleet.links import Line
from ..fleet.packets import PacketLinks
from ..fleet.streams import StreamLinks
from . import REPOSITORY, office, storm
from .clients import Clients, alerts_in
from .content import MARK
from .fleet import Fleet, Machine, Record, each, spawn
from .judge import report
from .liar import Liar

FAULTS = """kill restart pause cut partition power clock wipe rollback rot hollow catalog bucket hook outage slow full
    card-rot ambush any-rot stall glitch bad-sector nearly-full thin""".split()
STORIES = "theft restate clone retract first-release retire refill rivals".split()
# Each of these has dice of its own, so that adding one leaves a seed's other choices as they were.
EXTRAS = "liar two-thefts wrong-clocks starve throttle split crowd backlog".split()
# Every run has these, unless it is mild.
ALWAYS = "tables pictures office storm".split()
MILD = set("kill restart pause cut partition power wipe rollback rot theft two-thefts split backlog".split())
# With --packets. Gateways take the radios in turn, and those that send much have the first.
RADIOS = [Line(2_000, 4_000, 100, 0.002), Line(1_000, 2_000, 200, 0.01), Line(256, 1_000, 600, 0.03)]
SERVER, LOPSIDED, THIN, LAPTOP = Line(), Line(2_000, 100_000), Line(20_000, 20_000), Line(10_000, 50_000)
# Heartbeats expire within 30 s. The rest allows for the node's next look at its clock.
NOTICE_S = 32
ROTS = {"card-rot", "any-rot", "bad-sector"}


class Run:
    def __init__(self, options, fleet):
        self.options, self.fleet, self.record, self.do, self.m = (
            options,
            fleet,
            fleet.record,
            Clients(fleet),
            fleet.machines,
        )
        self.dice, self.over, self.threads = random.Random(options.seed), threading.Event(), []
        # Each seed leaves some things out, so that the rest meet more often.
        drawn = {kind for kind in FAULTS + STORIES if self.dice.random() < 0.7} | {"kill"}
        drawn |= {kind for kind in EXTRAS if random.Random(f"{options.seed} has a {kind}").random() < 0.5}
        drawn = MILD if options.mild else drawn | set(ALWAYS)
        self.on = (set(options.only.split(",")) if options.only else drawn) - set(options.without.split(","))
        self.on -= {"power"} if os.geteuid() else set()
        # The first release cannot join together with an archive that declares its room.
        self.on -= set() if os.environ.get("BLINDMESH_OLD") and not options.copies else {"first-release"}
        self.most_down, self.is_split = self.dice.choice([2, 2, 2, 3]), False
        self.most_down = max(self.most_down, options.archives // 3)
        self.on -= set() if "theft" in self.on else {"two-thefts"}
        # The machines whose disks lose nothing any more that was synced.
        self.spared = set()
        self.on -= {"outage"} if "ambush" in self.on else set()
        if options.dark:  # These two stories choose for themselves which archives are dark.
            self.on = self.on - {"outage", "ambush"} | {"dark"}
            self.most_down = options.archives // 3 + max(1, options.archives // 10)

    def build(self):
        fleet, dice, power = self.fleet, self.dice, "power" in self.on
        self.archives = []
        # a0 sends messages, a4 keeps old seals for ever, a5 has a cold store, a6 only dials, and a7 may come later.
        for i in [*range(7), *range(8, self.options.archives + 1)]:
            config = {
                "retire_after": "7d" if i == 4 else "4s",
                "scrub_interval": "20s",
                "audit_interval": "3s",
                "uplink": "100mbit",
            }
            config |= {"listen": True} if i != 6 else {}
            config |= {
                0: {"notify": f"{fleet.outside.url}/hook", "notify_after": "3s"},
                5: {"cold_store": "s3://cold/archives", "hot_bytes": "0B"},
            }.get(i, {})
            line = LOPSIDED if i and i % 6 == 0 else THIN if i % 10 == 2 else SERVER
            if line is not SERVER and self.options.packets:
                del config["uplink"]
            self.archives.append(Machine(fleet, f"a{i}", "archive", own_disk=power, line=line, **config))
        self.losers = dice.sample(self.archives, 2)
        ada, ben, cara, dan = (
            Machine(fleet, "ada", "analyst", own_disk=power, line=LAPTOP, s3=True),
            Machine(fleet, "ben", "analyst", runs=False),
            Machine(fleet, "cara", "analyst", own_disk=power, line=LAPTOP, s3=True),
            Machine(fleet, "dan", "analyst", runs=False),
        )
        names = [f"reader{i}" for i in range(self.options.laptops - 3)] + ["zoe"] * ("two-thefts" in self.on)
        others = [Machine(fleet, name, "analyst", own_disk=power, line=LAPTOP) for name in names]
        self.readers = [m for m in others if m.name != "zoe"]
        watch = lambda name, **more: {
            "watch": str(fleet.root / f"{name}.logger"),
            "watch_interval": "200ms",
            "watch_gather_for": f"{dice.choice([0, 2, 60])}s",
            **more,
        }
        kinds = {
            "plain": {},
            "large": {"disk_budget": "2MB"},
            "bucket": {"s3": True},
            "courier": {},
            "twin": {},
            "elder": {},
            "stolen": {},
            "late": {},
            "budget": {"monthly_budget": "400kB", "disk_budget": "50kB"},
            "allowed": {},
            "logger1": watch("logger1"),
            "logger2": watch("logger2", disk_budget="50kB"),
            "deleter": watch("deleter", watch_delete=True, watch_finished_after="3s"),
        } | {f"more{i}": {} for i in range(self.options.gateways - 13)}
        if "tables" in self.on:
            kinds["logger3"] = kinds["logger1"] | {"watch": str(fleet.root / "logger3.logger")}
        kinds |= {name: {} for name in ["camera"] * ("pictures" in self.on) + [*office.TRIALS] * ("office" in self.on)}
        gateways = [
            Machine(
                fleet,
                name,
                "gateway",
                own_disk=power and ("more" not in name or n % 3 == 2),
                line=RADIOS[0 if name in ("plain", "large", "bucket") else n % 3],
                **config,
            )
            for n, (name, config) in enumerate(kinds.items())
        ]
        luck = random.Random(f"{self.options.seed} clocks")
        for m in list(self.m.values())[1::4] if "wrong-clocks" in self.on else []:
            if "s3" not in m.config:  # S3 refuses a request whose signature has another time.
                m.shim.set_clock(wrong_offset_s(luck))
        self.m["logger2"].config["watch"] = str(self.m["logger2"].dir.with_name("logger"))  # On the gateway's own card.
        for name in {"logger1", "logger2", "logger3", "deleter"} & set(self.m):
            os.mkdir(self.m[name].config["watch"])
        self.record.add(
            "mesh",
            seed=self.options.seed,
            on=sorted(self.on),
            copies=self.options.copies,
            roles={m.name: m.role for m in self.m.values()},
            losers=[m.name for m in self.losers],
        )
        self.m["elder"].program = os.environ["BLINDMESH_OLD"] if "first-release" in self.on else fleet.program
        self.phrase = ada.call("init", "--json", "--name", "ada", must=True).lines()[0]["recovery_phrase"]
        (fleet.root / "phrase").write_text(self.phrase)
        ada.configure()
        fleet.offer = ["--room", "1TB"] if self.options.copies else []
        fleet.enrol(ada, self.archives)
        if self.options.copies:
            ada.call("copies", str(self.options.copies), "--yes", "--sync-timeout", "0s", must=True)
        each(Machine.start, self.archives)
        ada.start()
        fleet.enrol(ada, [ben], "--admin")
        fleet.enrol(ada, [cara, dan, *others])
        fleet.enrol(ada, gateways)
        if "rivals" in self.on:
            fleet.enrol(ada, [Machine(fleet, f"spare-{name}", "gateway", runs=False) for name in ("ada", "ben")])
            del self.m["spare-ada"], self.m["spare-ben"]  # They are only there to be removed.
        ada.call("allow", "100kB", "allowed", must=True)
        for name in ("courier", "late"):  # These have no link until the end.
            fleet.links.cut(name, {name}, None, "reset")
        each(Machine.start, [cara, *others, *gateways])
        each(lambda m: m.call("sync", "--timeout", "60s", must=True), [ada, ben, cara, dan, *others])
        self.do.put(self.m["plain"], dice, wait=True)
        self.do.put(self.m["late"], random.Random(self.options.seed), wait=False)  # It has this to keep from a thief.
        if "office" in self.on:
            office.prepare(self)
        dan.call("ls")
        each(self.do.s3, [ada, cara, self.m["bucket"]])
        dan.copy_to(fleet.root / "loot")

    def guarded(self, work, *arguments):
        try:
            work(*arguments)
        except Exception:
            self.record.add("harness", error=traceback.format_exc()[-1500:])

    def client(self, name, pause, *steps):
        def loop(dice):
            while not self.over.wait(dice.expovariate(self.options.pace / pause)) and name not in self.retired:
                with self.m[name].inside():
                    self.guarded(dice.choice(steps), self.m[name], dice)

        self.threads.append(spawn(loop, random.Random(f"{self.options.seed} {name} {len(self.threads)}")))

    def writer(self, name, step=None, pause=0.5):
        self.writers.add(name)
        self.client(name, pause * self.slowness(name), *[step] if step else [self.do.put] * 9 + [self.do.put_tar])
        if name not in ("courier", "late", "ben"):
            self.client(name, 3 * self.slowness(name), self.do.sync)

    def slowness(self, name):
        """However many the further gateways are, they do the work of ten."""
        return max(1, (self.options.gateways - 13) / 10) if "more" in name else 1

    def load(self):
        do, self.retired, self.writers = self.do, set(), set()
        for name in ["plain", "twin", "elder", "stolen", *(name for name in self.m if "more" in name)]:
            self.writer(name)
        self.writer("late", lambda m, dice: do.put(m, dice, wait=False), 0.8)
        self.writer("logger1", do.logger(self.m["logger1"], rewrites=not self.options.mild), 0.15)
        self.writer("ada", pause=1)
        for name in ("ada", "cara"):
            self.client(name, 0.1, do.get)
            self.client(name, 0.6, do.mirror)
        for m in self.readers:
            self.client(m.name, 0.4, do.get, do.get, do.get, do.ls, do.mirror)
        if "zoe" in self.m:
            self.client("zoe", 0.5, do.get_as_a_thief)
        for m in self.losers:
            self.client(m.name, 1, do.get_raw)
        for m in list(self.m.values()):
            if m.runs and m.name != "zoe":
                self.client(m.name, (3 if m.role == "gateway" else 1.5) * self.slowness(m.name), do.status)
        if self.options.mild:
            self.client("ada", 0.5, do.ls)
            self.client("cara", 0.5, do.ls)
        else:
            self.load_every_feature()

    def load_every_feature(self):
        do = self.do
        self.writer("budget")
        self.writer("allowed")
        self.writer("courier", lambda m, dice: do.put(m, dice, wait=False), 0.8)
        self.writer("large", lambda m, dice: do.put(m, dice, large=True))
        self.writer("bucket", do.s3_put)
        self.writer("deleter", do.short_file)
        self.writer("logger2", do.logger(self.m["logger2"]), 0.4)
        self.writer("cara", do.s3_put, 1)
        self.writer("ben", pause=3)
        self.client("courier", 3, do.courier)
        for name in ("ada", "cara"):
            self.client(name, 0.1, do.s3_read)
            self.client(name, 0.5, do.python, do.ls)
        self.client("ben", 0.4, do.get, do.get, do.get, do.ls, do.mirror, do.python)
        self.client("cara", 8, self.train)
        for m in self.losers:
            self.client(m.name, 5, do.refill)
        if "retract" in self.on:
            self.client("ada", 2, do.retract)
        if "tables" in self.on:
            self.writer("logger3", do.logger(self.m["logger3"], is_dated=True), 0.3)
            self.client("logger3", 8, do.put_copy)
            for name in ("ada", "ben", "cara"):
                self.client(name, 2, do.table)
        if "pictures" in self.on:
            self.writer("camera", do.put_picture, 3)
        for name in office.TRIALS if "office" in self.on else []:
            self.writer(name, pause=1)

    def train(self, m, dice):
        with self.fault(m, "train"):
            self.do.train(m, dice, dice.choice(["plain/", "logger1/", "twin/", "courier/"]))

    @contextmanager
    def fault(self, m, kind, **facts):
        with m.trouble:
            t0 = self.record.now()
            try:
                yield facts
            finally:
                self.record.add("fault", who=m.name, kind=kind, t0=t0, **facts)

    def strike(self, m, kind, seconds, dice):
        with self.fault(m, kind) as facts:
            if kind in ("wipe", "rollback") and m in self.spared:
                facts["spared"] = True
            elif kind in ("kill", "restart"):
                m.stop(signal.SIGKILL if kind == "kill" else signal.SIGTERM)
                facts["from"] = self.record.now()
                time.sleep(seconds)
                facts["until"] = self.record.now()
                m.start()
            elif kind == "pause":
                m.send(signal.SIGSTOP)
                facts["from"] = self.record.now()
                time.sleep(seconds)
                facts["until"] = self.record.now()
                m.send(signal.SIGCONT)
            elif kind in ("cut", "partition"):
                others = (
                    None if kind == "cut" else {a.name for a in dice.sample(self.archives, dice.choice([1, 2, 2, 4]))}
                )
                facts |= {"how": dice.choice(["reset", "hang"]), "others": others and sorted(others)}
                self.fleet.links.cut((m.name, kind), {m.name}, others, facts["how"])
                facts["from"] = self.record.now()
                time.sleep(seconds)
                facts["until"] = self.record.now()
                self.fleet.links.mend((m.name, kind))
            elif kind == "clock":
                facts["by"] = wrong_offset_s(dice)
                with m.shim.set(facts, clock_offset_s=facts["by"]):
                    time.sleep(2 * seconds)
            elif kind == "glitch":  # No read of its data works, and then all do again. Nothing is damaged.
                with m.shim.set(facts, is_glitching=1):
                    time.sleep(0.2 + seconds / 3)
            elif kind == "bad-sector":
                self.bad_sector(m, 2 + 2 * seconds, dice, facts)
            elif kind == "nearly-full":
                facts["room"] = dice.choice([64 << 10, 2 << 20, 17 << 20, 20 << 20])
                with m.disk.full(facts["room"]):
                    time.sleep(5 + seconds)
            elif kind == "thin":
                with self.slowed(m, dice.choice([32e3, 64e3]), dice.choice([0.05, 0.3])):
                    time.sleep(8 + 2 * seconds)
            elif kind == "throttle":  # The line carries far less than is offered to it.
                with self.slowed(m, dice.choice([8e3, 32e3]), 0):
                    time.sleep(1 + seconds)
            elif kind == "starve":
                m.starve(1 + seconds)
            elif kind == "full":
                with m.disk.full():
                    if m.role == "gateway" and m.station not in ("stolen", "elder"):
                        self.do.put_on_a_full_disk(m, dice)
                    time.sleep(seconds / 2)
                    if dice.random() < 0.4:
                        m.stop()
                        m.start()
                    time.sleep(seconds / 2)
            elif kind == "stall":
                with m.disk.stalled():
                    time.sleep(seconds)
            elif kind == "card-rot":
                for path in sorted((m.dir / "data/outbox").glob("0*"))[-2:]:
                    spoil(path, dice, dice.random() < 0.2)
            elif (
                kind == "any-rot"
            ):  # One sector or a few bits, of any one file, under a node that is running or is not.
                is_stopped = dice.random() < 0.5
                with (
                    m.switched_off() if is_stopped else nullcontext(),
                    suppress(IndexError),
                ):  # It may have no file yet.
                    path = any_file(dice, *m.dir.glob("data/**/*"), *m.dir.glob("monitor/*"))
                    facts |= {"file": str(path.relative_to(m.dir)), "stopped": is_stopped, "zeros": dice.random() < 0.5}
                    facts["where"] = spoil(path, dice, facts["zeros"], is_sector=True)
            elif kind in ("rot", "hollow"):  # Under the running node, which goes on claiming what it cannot serve.
                places = ["segments", "large"] + ["keys"] * (kind == "rot")
                for path in sorted(path for place in places for path in (m.dir / "data" / place).glob("*")):
                    if dice.random() < 0.5:
                        spoil(path, dice, kind == "hollow")
                for key in list(self.fleet.outside.objects) if m.name == "a5" else []:
                    if not key.endswith("blindmesh") and dice.random() < 0.2:
                        del self.fleet.outside.objects[key]
            else:
                with m.switched_off():
                    facts["at"] = self.record.now()
                    self.change_disk(m, kind, dice, facts)
                    if m.name == "logger2":
                        m.look_again()
                    time.sleep(seconds / 3)

    def bad_sector(self, m, seconds, dice, facts):
        """One sector of any file cannot be read until it is overwritten. In the end the disk gives zeros for it."""
        with suppress(FileNotFoundError, IndexError):
            path = any_file(dice, *m.dir.glob("data/**/*"))
            with open(path, "r+b", buffering=0) as file:  # While it is open, no other file can get its inode.
                about = os.fstat(file.fileno())
                at = dice.choice([0, dice.randrange(about.st_size + 1) // 4096 * 4096])
                facts |= {"file": str(path.relative_to(m.dir)), "where": at}
                os.pwrite(file.fileno(), bytes(min(4096, about.st_size - at)), at)
                with m.shim.set(facts, bad_inode=about.st_ino, bad_offset=at):
                    time.sleep(seconds)

    @contextmanager
    def slowed(self, m, rate, delay):
        before = self.fleet.slow.get(m.name)
        self.fleet.set_slow(m.name, (rate, delay))
        yield
        self.fleet.set_slow(m.name, before)

    def change_disk(self, m, kind, dice, facts):
        image, logger = self.fleet.root / f"{m.name}.image", m.home / "logger"
        if kind == "power":
            m.disk.cut_power()
            if m.role == "archive":
                self.examine(m, "power cut", facts["at"])
        elif kind == "wipe":
            shutil.rmtree(m.dir / "data", ignore_errors=True)
            m.image, facts["back_to"] = None, 0
        elif kind == "rollback" and m.image is None:  # The first time, it only takes the image.
            m.copy_to(image)
            if logger.exists():
                sh("cp", "-a", logger, image)
            m.image, facts["imaged"] = facts["at"], True
        elif kind == "rollback":
            shutil.rmtree(m.dir)
            sh("cp", "-a", image, m.dir)
            m.configure()
            if logger.exists():
                shutil.rmtree(logger)
                os.rename(m.dir / "logger", logger)
            facts["back_to"], m.image = m.image, dice.choice([m.image, None])
        elif kind == "catalog" and dice.random() < 0.5:
            facts["page"] = miscount_rows(m.dir / "data/catalog/catalog.sqlite", dice)
        elif kind == "catalog":
            for path in sorted((m.dir / "data/catalog").glob("*")):
                facts.setdefault("spoilt", []).append([path.name, spoil(path, dice, False)])

    def faults(self):
        dice, started = self.dice, []
        common = [
            "kill",
            "kill",
            "restart",
            "pause",
            "cut",
            "partition",
            "power",
            "power",
            "clock",
            "full",
            "stall",
            "glitch",
            "glitch",
            "nearly-full",
            "starve",
            "throttle",
        ]
        while not self.over.wait(dice.expovariate(1 / self.options.fault_every)):
            m = dice.choice(
                dice.choice(
                    [
                        self.archives,
                        self.archives,
                        self.losers,
                        [self.m["ada"], self.m["ben"], self.m["cara"], *self.readers],
                    ]
                    + 3 * [self.gateways()]
                )
            )
            kinds = (
                common
                + {
                    "archive": ["wipe", "rollback", "rollback", "rollback", "rot", "hollow"] * (m in self.losers),
                    "analyst": ["wipe", "rollback", "rollback", "catalog", "thin", "thin", "thin"],
                    "gateway": ["wipe", "rollback", "rollback", "rollback"] * (m.station not in ("stolen", "late"))
                    + ["card-rot"] * (m.name in ("more0", "courier", "large", "logger1", "budget")),
                }[m.role]
            )
            kinds += ["any-rot", "any-rot", "any-rot", "bad-sector", "bad-sector"] * (
                m in self.losers or m.role != "archive" and m.station not in ("stolen", "elder")
            )
            barred = set() if m.disk else {"power", "full", "nearly-full", "stall"}
            barred |= {"full", "nearly-full"} if m.name == "logger2" else set()
            barred |= {"glitch"} if m.program != self.fleet.program else set()  # The first release is not on trial.
            kind = dice.choice([kind for kind in kinds if kind in self.on - barred])
            seconds = dice.choice([0, 0.3, 1, 3, 6, 10])
            is_too_many = m.role == "archive" and sum(a.trouble.locked() for a in self.archives) >= self.most_down * (
                not self.is_split
            )
            if not m.trouble.locked() and not is_too_many:
                started.append(spawn(self.guarded, self.strike, m, kind, seconds, random.Random(dice.random())))
        for thread in started:
            thread.join()

    def gateways(self):
        at_work = self.writers - self.retired - set(office.TRIALS)
        return [m for m in list(self.m.values()) if m.role == "gateway" and m.process and m.name in at_work]

    def later(self, share, work, needs=None, *first):
        def wait():
            time.sleep(share * self.options.seconds)
            self.guarded(work, *first, random.Random(f"{self.options.seed} {work.__name__}"))

        if needs is None or needs in self.on:
            self.threads.append(spawn(wait))
            return self.threads[-1]

    def admin(self, who, what, *words, **facts):
        """Tries until the command succeeds, since its laptop is struck too."""
        for _ in range(20):
            answer = self.m[who].call(*words)
            self.record.add("admin", who=who, what=what, **answer.facts, **facts)
            if answer.code == 0:
                return answer
            words = with_offered_stretches(words, answer.said)
            time.sleep(1)

    def remove(self, who, target, *flags):
        if self.options.mild:  # A removal that no other machine has yet would be lost with this disk.
            with self.m[who].trouble:
                self.spared.add(self.m[who])
        return self.admin(who, f"remove {target}", "remove", target, "--yes", *flags, target=target, needs_nobody=True)

    def two_thefts(self):
        """Each admin removes a laptop, from its own side of a split."""
        side = {"ben", *(m.name for m in self.archives[::2] + self.gateways()[::2])}
        with self.split("two thefts", side, "hang"):
            each(lambda pair: self.remove(*pair, "--sync-timeout", "1s"), [("ada", "dan"), ("ben", "zoe")])
            time.sleep(self.options.seconds / 10)
        self.do.sync(self.m["ben"], seconds=20)  # It runs no node, so nothing else would spread its removal.

    def theft(self, dice):
        """A laptop is stolen, and then a gateway, whose thief writes on. Another admin admits two gateways "
        "meanwhile."""
        self.two_thefts() if "two-thefts" in self.on else self.remove("ada", "dan")
        stolen, ada, ben = self.m["stolen"], self.m["ada"], self.m["ben"]
        self.retired.add("stolen")
        time.sleep(9)
        honest = next(filter(None, (self.do.put(stolen, dice, wait=True) for _ in range(30))))
        forged = [self.do.put(stolen, dice, wait=True, name=f"{MARK}-same-{i % 2}") for i in range(3)]
        self.forged = [id[:16] for id in forged if id]
        new = [Machine(self.fleet, f"new{i}", "gateway") for i in range(2)]
        with self.fault(ada, "busy"), self.fault(ben, "busy"):
            admitting = spawn(self.guarded, self.fleet.enrol, ben, new[:2])
            t0, answer = (
                self.record.now(),
                self.admin(
                    "ada",
                    "remove stolen",
                    "remove",
                    "--json",
                    "stolen",
                    "--trust-through",
                    honest,
                    "--yes",
                    target="stolen",
                ),
            )
            if answer and "--trust-nothing" in answer.words:
                self.forged = [id[:16] for name, id in self.do.saved if name.startswith("stolen/")]
            self.record.add(
                "hide",
                who="ada",
                way="remove",
                after=honest[:16],
                ids=self.forged,
                undo=False,
                t0=t0,
                code=answer and 0,
                synced=bool(answer) and answer.lines()[0].get("synced", False),
            )
            new.append(Machine(self.fleet, "heir", "gateway", station="stolen"))
            self.fleet.enrol(ada, new[2:], "--replaces", "stolen")
            admitting.join()
            self.do.sync(ada, seconds=20)
            self.do.sync(ben, seconds=20)
        self.record.add("mesh", roles={m.name: m.role for m in new})
        for m in new:
            m.start()
            self.writer(m.name)

    def restate(self, dice):
        with self.fault(self.m["ben"], "busy"):
            self.admin(
                "ben",
                "restate",
                "recover",
                "restate",
                "--phrase-file",
                self.fleet.root / "phrase",
                "--without",
                "dan",
                "--yes",
            )
            # It voids whatever the other admin admits before hearing of it. Each story that admits waits for this laptop.
            for _ in range(20):
                if self.do.sync(self.m["ben"]) and self.do.sync(self.m["ada"]):
                    break

    def retire(self, dice):
        """One of the two archives that may lose their disks is replaced, as the handbook says."""
        old, ben = next((m for m in self.losers if m.name not in ("a0", "a4", "a5")), None), self.m["ben"]
        if old:
            new = Machine(
                self.fleet,
                "a7",
                "archive",
                own_disk=bool(old.disk),
                retire_after="4s",
                uplink="100mbit",
                listen=True,
            )
            self.record.add("mesh", roles={"a7": "archive"})
            with self.fault(ben, "busy"), self.fault(new, "unstarted"):
                self.fleet.enrol(ben, [new])
                new.start()
            self.do.sync(ben)
            self.do.refill(new, dice)
            self.client("a7", 1.5, self.do.status)
            flags = self.will_of(old) if "office" in self.on else []
            while not self.over.is_set():
                if (answer := ben.call("remove", old.name, "--yes", *flags)).code == 0:
                    break
                self.record.add("admin", who="ben", what="retire", **answer.facts)
                time.sleep(2)
            else:
                answer = self.admin("ben", "retire", "remove", old.name, "--yes", "--force")
            self.retired.add(old.name)
            self.archives, self.losers = (
                [new if m is old else m for m in self.archives],
                [m for m in self.losers if m is not old],
            )
            with self.fault(old, "retired"):
                old.runs = False
                old.stop()

    def will_of(self, archive):
        """The flags with which `remove` hands its seat to a7. It can name an heir only once it has heard of that."""
        while not self.over.wait(1):
            if (answer := archive.call("retire", "--heir", "a7")).code == 0:
                (self.fleet.root / "will").write_bytes(answer.out)
                return ["--not-stolen", "--will", self.fleet.root / "will"]
        return []

    def refill(self, dice):
        """An archive loses its disk, and is paused, cut off or killed while it refills over a thin line."""
        while not self.over.wait(dice.uniform(5, 20)):
            m = dice.choice(self.losers)
            with self.slowed(m, dice.choice([100e3, 300e3]), 0.02):
                self.strike(m, "wipe", 0, dice)
                time.sleep(dice.uniform(0.3, 3))
                self.strike(m, dice.choice(["pause", "cut", "kill"]), dice.choice([1, 3, 12]), dice)
                self.do.refill(m, dice)

    def liar(self, dice):
        """One of the two archives that may lose their disks is seized for a while, and then given back as it was."""
        while not self.over.wait(dice.uniform(2, 15)):
            m = next((m for m in self.losers if "listen" in m.config), None)
            if m and sum(a.trouble.locked() for a in self.archives) < self.most_down and not self.is_split:
                with self.fault(m, "liar") as facts, m.switched_off():
                    with m.inside():
                        liar = Liar(m, self.archives, dice)
                    self.over.wait(dice.uniform(8, 25))
                    liar.end()
                    facts["told"] = liar.told

    def rivals(self, dice):
        """With no network, each admin removes a gateway and admits another, whose ticket takes that to the archives."""
        admins = ada, ben = self.m["ada"], self.m["ben"]

        def act(admin):
            removed, new = f"spare-{admin.name}", Machine(self.fleet, f"pick-{admin.name}", "gateway")
            self.record.add("mesh", roles={new.name: new.role})
            assert self.remove(admin.name, removed, "--trust-nothing")
            self.fleet.enrol(admin, [new])
            self.record.add("rival", who=admin.name, removed=removed, admitted=new.name)
            new.start()
            self.writer(new.name)

        with self.fault(ada, "cut"), self.fault(ben, "cut"):
            self.fleet.links.cut("rivals", {"ada", "ben"}, None, "reset")
            try:
                each(act, admins)
                time.sleep(dice.uniform(2, 12))
            finally:
                self.fleet.links.mend("rivals")
            each(lambda admin: self.do.sync(admin, seconds=20), admins)

    def clone(self, dice):
        twin, copy = self.m["twin"], Machine(self.fleet, "twin-copy", "gateway", station="twin")
        with self.fault(twin, "clone"), twin.switched_off():
            twin.copy_to(copy.dir)
            copy.configure()
        self.record.add("mesh", roles={copy.name: copy.role})
        copy.start()
        self.writer(copy.name)
        self.client(copy.name, 3, self.do.status)

    def upgrade(self, dice):
        elder = self.m["elder"]
        with self.fault(elder, "upgrade"), elder.switched_off(dice.choice([signal.SIGKILL, signal.SIGTERM])):
            elder.program, elder.image = self.fleet.program, None

    def outage(self, dice):
        """Long enough for the 30 s alarm."""
        each(
            lambda m: self.strike(m, dice.choice(["kill", "pause", "cut"]), 38, dice),
            dice.sample(self.archives, dice.choice([1, 2, 3, 5, 5])),
        )

    def ambush(self, dice):
        """Three archives and some gateways are split off, so that writes have just three copies. Those three are "
        "struck as the split ends."""
        while not self.over.wait(dice.uniform(2, 12)):
            trio = dice.sample(
                [*self.losers, *dice.sample([a for a in self.archives if a not in self.losers], 3 - len(self.losers))],
                3,
            )
            gateways, t0 = self.gateways(), self.record.now()
            side = {m.name for m in trio + dice.sample(gateways, min(7, len(gateways)))}
            self.fleet.links.cut("ambush", side, None, dice.choice(["reset", "reset", "hang"]))
            self.is_split = True
            time.sleep(dice.uniform(4, 9))
            while any(a.trouble.locked() for a in self.archives):
                time.sleep(0.1)
            mild = [
                kind
                for kind in ("kill", "power", "wipe", "rollback")
                if kind in self.on and (trio[0] in self.losers or kind in ("kill", "power"))
            ]
            blows = [(trio[0], dice.choice(mild), 0)] + [
                (m, dice.choice(["kill", "pause", "cut"]), 9) for m in trio[1:]
            ]
            striking = [spawn(self.guarded, self.strike, *blow, random.Random(dice.random())) for blow in blows]
            away = set()
            if dice.random() < 0.6:  # The gateways go out of reach too, so they cannot send anything again.
                away = side - {m.name for m in trio}
            with self.split("ambushed", away, "reset") if away else nullcontext():
                time.sleep(0.5)
                self.fleet.links.mend("ambush")
                self.record.add("fault", who="mesh", kind="split", side=sorted(side), t0=t0)
                for thread in striking:
                    thread.join()
                self.is_split = False

    @contextmanager
    def split(self, key, side, how):
        t0 = self.record.now()
        self.fleet.links.cut(key, side, None, how)
        try:
            yield
        finally:
            self.fleet.links.mend(key)
            self.record.add("fault", who="mesh", kind="split", side=sorted(side), t0=t0)

    def splits(self, dice):
        """The whole mesh falls into two sides."""
        while not self.over.wait(dice.uniform(0, self.options.seconds / 2)):
            share = dice.choice([0.1, 0.3, 0.5])
            with self.split("split", {name for name in list(self.m) if dice.random() < share}, "hang"):
                self.over.wait(dice.uniform(0, min(20, self.options.seconds / 3)))

    def crowd(self, dice):
        """A third of the gateways save with no link, and then all reconnect at once."""
        while not self.over.wait(dice.uniform(0, self.options.seconds / 2.5)):
            crowd = {m: random.Random(dice.random()) for m in self.gateways() if dice.random() < 1 / 3}
            with self.split("crowd", {m.name for m in crowd}, "hang"):
                each(lambda m: self.do.put(m, crowd[m], wait=False), crowd)
            each(lambda m: self.do.sync(m, seconds=1), crowd, at_once=150)

    def backlog(self, dice):
        """A slow link carries one large object, or a backlog that the newest object jumps. Often a fault comes first."""
        m, name = self.m["plain"], f"{MARK}-same-0"
        while not self.over.wait(dice.uniform(0, 4)):
            with self.split("backlog", {m.name}, "hang"):
                self.do.put(m, dice, wait=False, name=name)
                if dice.random() < 0.5:
                    self.do.put_tar(m, dice, dice.randint(60, 200), 15_000)
                else:
                    self.do.put(m, dice, wait=False, size=dice.randint(400_000, 2_500_000))
                self.do.put(m, dice, wait=False, name=name)
            with self.slowed(m, 256e3, 0):
                self.do.sync(m, seconds=2)
                self.do.put(m, dice, wait=True, name=name)
                self.do.get(self.m[dice.choice(["ada", "cara"])], dice, f"{m.name}/{name}")
                kinds = [kind for kind in ("kill", "pause", "cut", "power", "wipe", "rollback") if kind in self.on]
                if kinds and dice.random() < 0.7:
                    self.strike(m, dice.choice(kinds), dice.choice([0, 1, 3]), dice)
                self.do.sync(m, seconds=10)

    def outside_down(self, what):
        def down(dice):
            t0 = self.record.now()
            self.fleet.outside.down.add(what)
            time.sleep(dice.uniform(5, 25))
            self.fleet.outside.down.discard(what)
            self.record.add("fault", who="a5" if what == "bucket" else "hook", kind=what, t0=t0)

        return down

    def play(self):
        self.record.add("phase", phase="faults")
        for m in self.m.values() if "slow" in self.on else []:
            if self.dice.random() < (0.7 if m.role == "gateway" else 0.3):
                rates = [30e3, 100e3] if m.role == "gateway" and m.name not in ("large", "bucket") else [1e6, 3e6]
                delays = [0, 0.02, 0.06] + [0.15] * (m.role == "gateway")
                self.fleet.set_slow(m.name, (self.dice.choice(rates), self.dice.choice(delays)))
        darkening = self.later(0, storm.keep_a_third_dark, "dark", self)
        self.load()
        self.later(0.15, office.roll_out, "office", self)
        luck = self.dice.uniform
        self.later(luck(0.1, 0.4), self.theft, "theft")
        self.later(luck(0.3, 0.9), self.restate, "restate")
        self.later(luck(0.1, 0.5), self.clone, "clone")
        self.later(luck(0.3, 0.8), self.upgrade, "first-release")
        self.later(luck(0.1, 0.55), self.outage, "outage")
        self.later(luck(0, 0.8), self.outside_down("bucket"), "bucket")
        self.later(luck(0, 0.8), self.outside_down("hook"), "hook")
        self.later(0, self.ambush, "ambush")
        self.later(luck(0.1, 0.6), self.rivals, "rivals")
        for story, needs in [(self.splits, "split"), (self.crowd, "crowd"), (self.backlog, "backlog")]:
            self.later(0, story, needs)
        refilling = self.later(0, self.refill, "refill")
        lying = self.later(0, self.liar, "liar")
        retiring = self.later(luck(0.1, 0.5), self.retire, "retire")
        striking = spawn(self.faults)
        time.sleep(self.options.seconds)
        self.over.set()
        striking.join()
        for story in filter(None, [darkening, retiring, refilling, lying]):
            story.join()
        while self.is_split:
            time.sleep(0.1)
        self.blackout()
        for thread in self.threads:
            thread.join()

    def blackout(self):
        """Every archive stops at once, with clients still at work, and its disk is read before it can mend itself."""
        together = threading.Barrier(len(self.archives))

        def black(m):
            with self.fault(m, "blackout"):
                together.wait()
                t0 = self.record.now()
                with m.switched_off():
                    if m.disk:
                        m.disk.cut_power()
                    try:
                        self.examine(m, "blackout", t0)
                    finally:  # Or the others would wait for ever.
                        together.wait()

        each(black, self.archives, at_once=len(self.archives))

    @contextmanager
    def whole_folder(self, m):
        """An archive's folder, with what is in its bucket put back, as FORMAT.md says."""
        if m.name != "a5":
            yield m.dir
            return
        m.copy_to(copy := self.fleet.root / "a5.whole")
        for stub in copy.glob("data/cold-*/*"):
            kind = stub.parent.name.removeprefix("cold-")
            for key, data in list(self.fleet.outside.objects.items()):
                if key.endswith(f"/{kind}/{stub.name}") and not (path := copy / "data" / kind / stub.name).exists():
                    path.parent.mkdir(exist_ok=True)
                    path.write_bytes(data)
        yield copy
        shutil.rmtree(copy)

    def examine(self, m, occasion, t0):
        """Gives the names of the large files whose batches it has."""
        laptops = {"dan": self.fleet.root / "loot"}
        if "zoe" in self.m and occasion == "end":  # That one was stolen while it ran, and has run since.
            laptops["zoe"] = self.m["zoe"].dir
        is_opened = self.options.copies or m in [self.archives[0], *self.losers]
        how = "open" if occasion == "end" and is_opened else "count"
        with self.whole_folder(m) as folder:
            found = subprocess.run(
                [sys.executable, "-m", "testing.recorded.disks", folder, self.phrase, how]
                + [f"{name}={path}" for name, path in laptops.items()],
                capture_output=True,
                cwd=REPOSITORY,
            )
            assert found.returncode == 0, found.stderr.decode()[-900:]
            disk = json.loads(found.stdout)
            large, disk["opened"] = disk.pop("large"), disk["opened_by"].pop("dan")
            self.record.add("disk", who=m.name, occasion=occasion, t0=t0, **disk)
            return large

    def search(self, m):
        places = [self.fleet.root / f"{m.name}.log"] + [m.dir] * (m.role != "analyst")
        found = subprocess.run(["grep", "-rlF", "-Dskip", MARK, *places], capture_output=True, text=True).stdout.split()
        found += [str(path) for path in m.dir.rglob("opening.key") if m.role != "analyst"]
        found += [
            key for key, data in list(self.fleet.outside.objects.items()) if m.name == "a5" and MARK.encode() in data
        ]
        self.record.add("search", who=m.name, found=[path.removeprefix(str(self.fleet.root)) for path in found])

    def await_calm(self, machines, seconds, occasion):
        deadline = time.monotonic() + seconds
        while True:
            each(lambda m: self.do.sync(m, seconds=10), machines)
            time.sleep(1)
            t0, all_ = self.record.now(), each(self.do.status, machines)
            pairs = [(m, s) for m, s in zip(machines, all_) if "roster" in s]
            of_archives = [s for m, s in pairs if m.role == "archive"]
            is_calm = (
                len(pairs) == len(machines)
                and len({(s["roster"]["digest"], s["objects"]["digest"]) for _, s in pairs}) == 1
                and not any(
                    s["objects"]["unreplicated"]
                    or s["access"]["to_rewrap"]
                    or m.name != "a4"
                    and m.role == "archive"
                    and s["access"]["to_erase"]
                    for m, s in pairs
                )
                and (
                    not any(s.get("shares", {"short": 1})["short"] > s["objects"]["below_three"] for s in of_archives)
                    if self.options.copies
                    else len({s["objects"]["held"] for s in of_archives}) == 1
                )
                and (occasion != "written off" or not any(s["alerts"] for m, s in pairs if m.runs))
            )
            if is_calm or time.monotonic() > deadline:
                return self.record.add(
                    "calm", occasion=occasion, t0=t0, who=[m.name for m in machines], reached=is_calm
                )
            time.sleep(2)

    def heal(self):
        do, m, dice = self.do, self.m, self.dice
        self.record.add("phase", phase="healing")
        for name in list(self.fleet.slow):
            self.fleet.set_slow(name, None)
        self.admin("ada", "allow", "allow", "100GB", "allowed")
        with self.fault(m["budget"], "budget raised"), m["budget"].switched_off(signal.SIGTERM):
            m["budget"].configure(monthly_budget=None)
        each(lambda a: do.sync(a, seconds=60), [m["ben"], m["ada"], *self.archives])
        each(do.status, self.archives)
        for loser in self.losers:  # Rot that no scrub has met yet.
            self.record.add("verify", who=loser.name, **loser.call("verify", limit=180).facts)
        members = [
            each
            for each in m.values()
            if each.name not in ("dan", "zoe")
            and not (each.name == "stolen" and "heir" in m)
            and (each.role != "archive" or each in self.archives)
        ]
        # Two gateways have had no link yet, so every archive knows of each removal before they first connect.
        self.await_calm([each for each in members if each.name not in ("courier", "late")], 200, "linked")
        self.record.add("links")
        self.fleet.links.mend_all()
        self.record.add("fault", who="mesh", kind="split", side=["courier", "late"], t0=0)
        self.await_calm(members, 200, "healed")
        if copy := m.get("twin-copy"):  # As the handbook says.
            copy.stop()
            members.remove(copy)
            with self.fault(m["twin"], "restart"), m["twin"].switched_off(signal.SIGTERM):
                pass
        self.record.add("phase", phase="healed")
        each(lambda laptop: do.mirror(m[laptop], dice, ""), ["ada", "ben", "cara"])
        for laptop in (m["ada"], m["cara"]):
            do.ls(laptop, dice, "", "--objects", below_three=do.status(laptop)["objects"]["below_three"])

        def write_off(machine):
            codes = {alert["code"] for alert in do.status(machine).get("alerts", [])}
            if codes & {"below_three", "saved_lost", "cloned", "sent_whole"} or machine.role == "analyst" and ROTS & self.on:
                self.record.add("note", who=machine.name, what="write-off", **machine.call("write-off", "--yes").facts)

        each(write_off, members, at_once=1 + len(members) // 50)
        self.await_calm(members, 120, "written off")

        def note_members(machine):
            present = [line["name"] for line in machine.call("members", "--json").lines() if not line["removed"]]
            self.record.add("members", who=machine.name, present=present)

        each(note_members, members)
        self.members = members
        self.record.add("links")

    def refill_a_share(self) -> None:
        """What an archive's share is can be judged only while no other archive is in trouble."""
        archive, deadline = self.dice.choice(self.losers), time.monotonic() + 180
        self.strike(archive, "wipe", 0, self.dice)
        t0 = self.record.now()
        while not self.do.refill(archive, self.dice):
            assert time.monotonic() < deadline, f"{archive.name} did not refill in a healthy mesh"
        self.await_calm(self.members, 120, "refilled")
        held = [line["id"][:16] for line in archive.call("ls", "--json").lines() if line["held"]]
        self.record.add("share", who=archive.name, held=held, t0=t0)

    def read_in_the_dark(self):
        """A laptop misses a write, and comes back when two of the archives that signed for it have gone."""
        do, dice, name = self.do, random.Random(f"{self.options.seed} reads in the dark"), f"{MARK}-same-0"
        for _ in range(1 + len(self.m) // 50):
            laptop, writer = self.m[dice.choice(["ada", "cara"])], self.m["bucket"]
            self.fleet.links.cut("away", {laptop.name}, None, "hang")
            id, deadline = do.put(writer, dice, wait=False, name=name)[:16], time.monotonic() + 180
            while not (do.sync(writer, seconds=10) and id in self.fleet.signers):
                assert time.monotonic() < deadline, f"{id} was not replicated in a healthy mesh"
            with self.split("signers", set(dice.sample(self.fleet.signers[id], 2)), "hang"):
                if dice.random() < 0.5:
                    self.strike(laptop, "kill", 0, dice)
                self.fleet.links.mend("away")
                get = lambda: do.get(laptop, dice, f"{writer.name}/{name}", missed=id)
                ls = lambda: do.ls(laptop, dice, f"{writer.name}/", "--objects", missed=id)
                for read in dice.sample([get, ls], 2):  # Whichever comes first has to find out what is new.
                    read()
        self.await_calm(self.members, 120, "signers are back")
        each(lambda m: do.status(m, occasion="last"), self.members)

    def leave_two_archives(self):
        """Every object is then below three. Odd seeds do it in silence."""
        left = [m for m in self.archives if m not in self.dark and "listen" in m.config][:2]
        for archive in (m for m in self.archives if m not in left + self.dark):
            archive.send(signal.SIGSTOP) if self.options.seed % 2 else archive.stop()
        deadline = time.monotonic() + NOTICE_S

        def watch(m):
            while True:
                is_last, status = time.monotonic() > deadline, self.do.status(m, occasion="two left")
                if is_last or len(status.get("live", "unknown")) <= 2 and "below_three" in alerts_in(status):
                    return
                time.sleep(0.5)

        each(watch, [*left, self.m["ada"], self.m["cara"], *self.readers])

    def read_all(self):
        do, m, dice, root = self.do, self.m, self.dice, self.fleet.root
        if self.options.copies:
            self.refill_a_share()
        if "storm" in self.on:
            storm.storm(self)
        self.read_in_the_dark()
        self.record.add("phase", phase="final")
        self.fleet.enrol(m["ada"], [eve := Machine(self.fleet, "eve", "analyst")])  # Admitted after the erasure.
        do.sync(m["ada"], seconds=60)
        eve.start()
        do.sync(eve, seconds=120)
        time.sleep(3)
        for archive in self.archives[:2]:
            do.ls(archive, dice, "", "--objects", occasion="last")

        def read_everything(laptop):
            do.ls(m[laptop], dice, "", "--objects", occasion="last")
            do.ls(m[laptop], dice, "", "--versions")
            do.mirror(m[laptop], dice, "", fresh=laptop == "eve")
            # A doubt about one file makes that exit 3, and the others' bytes must still be judged.
            do.mirror(m[laptop], dice, "", fresh=laptop == "eve", flags=["--stale"])
            shutil.rmtree(root / f"{laptop}.kept", ignore_errors=True)
            for _ in range(3 * ("tables" in self.on)):
                do.table(m[laptop], random.Random(f"{self.options.seed} {laptop} {next(do.counter)}"))

        each(read_everything, ["ada", "ben", "cara", "eve", *(reader.name for reader in self.readers)])
        for step in [do.s3_read] * 60 + [do.get] * 60 + [do.python] * 10:
            with (laptop := m[dice.choice(["ada", "cara"])]).inside():
                step(laptop, dice)
        self.train(m["cara"], dice)
        if "heir" in m:
            self.record.add("outcast", who="dan", **m["dan"].call("get", "--stale", do.saved[0][1]).facts)
            self.record.add(
                "outcast",
                who="stolen",
                **m["stolen"].call("put", "--wait", "--name", "x", "-", data=b"x", limit=4).facts,
            )
            answer = m["ada"].call("vouch", "--json", "stolen")
            self.record.add(
                "hide",
                who="ada",
                way="vouch",
                ids=self.forged,
                undo=True,
                synced=answer.code == 0 and do.sync(m["ada"], seconds=20),
                **answer.facts,
            )
            do.mirror(m["cara"], dice, "stolen/", fresh=True)
        deleter = m["deleter"]
        self.record.add(
            "left", who="deleter", names=[f"deleter/{name}" for name in os.listdir(deleter.config["watch"])]
        )
        self.record.add("phase", phase="two dark")
        self.dark = dice.sample(self.archives, 2)
        for archive in self.dark:
            if dice.random() < 0.5:
                archive.send(signal.SIGSTOP)
            else:
                archive.stop()
        for _ in range(20):
            do.get(dice.choice([m["ada"], m["cara"], eve, eve, m["ben"]]), dice)
        self.leave_two_archives()
        self.record.add("phase", phase="stopped")
        for machine in m.values():
            machine.runs = False
            machine.stop()
        each(self.search, m.values())
        # A large object whose batch never came is not held, so its loss is no damage.
        large = set().union(*each(lambda a: self.examine(a, "end", self.record.now()), self.archives))
        source = dice.choice(self.archives)
        # No one archive has everything, if they keep shares. But any two can be done without.
        others = [it for it in self.archives if it is not source]
        others = dice.sample(others, len(others) - 2) if self.options.copies else []
        for damage in [None, *dice.choices(["flip", "zeros", "short", "gone"], k=0 if self.options.mild else 3)]:
            source.copy_to(copy := root / "rescue")
            paths = [
                path
                for place in ("segments", "segments", "large", "keys")
                for path in sorted((copy / "data" / place).glob("*"))
                if path.stat().st_size and (place != "large" or path.name in large)
            ]
            path = dice.choice(paths)
            facts = {"damage": damage, "file": f"{path.parent.name}/{path.name}"}
            if damage in ("flip", "zeros"):
                sound = path.read_bytes()
                while any(sound) and path.read_bytes() == sound:  # An erased seal is zeros already.
                    facts["where"] = spoil(path, dice, damage == "zeros")
            elif damage:
                if damage == "short":
                    os.truncate(path, dice.randrange(path.stat().st_size))
                else:
                    path.unlink()
            with ExitStack() as stack:
                folders = [copy, *(stack.enter_context(self.whole_folder(it)) for it in others)]
                words = ["--phrase-file", root / "phrase", *(f"--from={it}" for it in folders), "-o", root / "rescued"]
                answer = source.call("recover", "read", "--stale", *words, limit=300)
            self.record.add(
                "folder",
                who=source.name,
                way="recover read",
                prefix="",
                files=do.files_in(root / "rescued"),
                **answer.facts,
                **facts,
            )
            shutil.rmtree(root / "rescued", ignore_errors=True)
            if source not in self.losers:
                was, source.dir = source.dir, copy
                self.record.add("verify", who=source.name, **source.call("verify", limit=120).facts, **facts)
                source.dir = was
        self.record.add("phase", phase="done")


def with_offered_stretches(words, refusal):
    """Where `--trust-through` cannot prove a history, it lists stretches. Only those that its keys prove are trusted."""
    honest = re.findall(r"--trust-batch (\w+)\n.*\n *Its keys prove", refusal)
    if "--trust-batch" not in refusal or "--trust-through" not in words:
        return words
    at, flags = words.index("--trust-through"), [f"--trust-batch={id}" for id in honest] or ["--trust-nothing"]
    return (*words[:at], *flags, *words[at + 2 :])


def wrong_offset_s(dice):
    """Minutes, days or years out, or back in 1970."""
    return dice.choice([300, -300, 2 * 86400, -2 * 86400, 40 * 86400, 3650 * 86400, 3600 - int(time.time())])


def any_file(dice, *paths):
    """Each kind of file is as likely as any other, however many there are of it."""
    paths = [path for path in sorted(paths) if path.is_file() and not path.name.endswith("-shm")]
    by_kind = {re.sub("[0-9a-f]{8,}", "N", str(path)): path for path in dice.sample(paths, len(paths))}
    return dice.choice(sorted(by_kind.values()))


def miscount_rows(path, dice):
    """Lowers one page's count of its rows. Gives that page's number, if the database has such a page yet."""
    if not path.exists():
        return None
    with closing(sqlite3.connect(path)) as database, suppress(sqlite3.DatabaseError):  # It may have rotted already.
        database.execute("pragma wal_checkpoint(truncate)")
    data = bytearray(path.read_bytes())
    step = int.from_bytes(data[16:18], "big") or 4096
    leaves = [at for at in range(step, len(data) - 4, step) if data[at] in (10, 13) and data[at + 4] > 1]
    if not leaves:
        return None
    at = dice.choice(leaves)
    data[at + 4] &= data[at + 4] - 1
    path.write_bytes(data)
    return at // step


def play(options):
    """Writes the record, and says whether the run failed. If it does not finish, the record has no phase called "done"."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    program = options.program.resolve(strict=True)
    os.environ["PATH"] = f"{program.parent}:{os.environ['PATH']}"  # That is where the Python package looks.
    links = PacketLinks() if options.packets else StreamLinks()
    fleet = Fleet(Path(tempfile.mkdtemp()), Record(options.out), program, links)
    try:
        run = Run(options, fleet)
        run.build()
        run.play()
        run.heal()
        run.read_all()
    except BaseException:
        traceback.print_exc()
    return fleet.finish(options.out, lambda path: report([str(path)]))
