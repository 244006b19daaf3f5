"""The commands that users run. Each notes what it sent and got back, and judges nothing."""

import itertools
import time

from blake3 import blake3

from ..fleet.samples import rows, tar
from .record import has_alert

MARK = "for-analysts-only"
LATEST = f"{MARK}/latest"
_ALERT_S = 5


class Clients:
    def __init__(self, fleet):
        self._fleet, self._record = fleet, fleet.record
        self._serial, self._saved = itertools.count(), []

    def act(self, dice):
        fleet = self._fleet
        writer = dice.choice(fleet.analysts if dice.random() < 0.05 else fleet.gateways)
        analyst, anyone = dice.choice(fleet.analysts), dice.choice(dice.choice([fleet.archives, fleet.machines]))
        actions = {
            lambda: self.put(writer, dice): 45,
            lambda: self.put(writer, dice, wait=True): 8,
            lambda: self.overwrite_and_read(writer, analyst, dice): 6,
            lambda: self.sync(writer, "2s"): 6,
            lambda: self.members(writer): 12,
            lambda: self.get(analyst, self._recent(dice), dice.choice(["id", "name"])): 18,
            lambda: self.get(dice.choice(fleet.archives), self._recent(dice), "raw"): 5,
            lambda: self.status(anyone): 5,
            lambda: self.ls(analyst, prefix=f"{writer.name}/"): 1,
        }
        dice.choices(list(actions), actions.values())[0]()

    def put(self, machine, dice, wait=False):
        files = {f"{MARK}/{next(self._serial)}": _contents(dice) for _ in range(dice.choice([1, 1, 3, 20]))}
        if dice.random() < 0.3:
            files[LATEST] = _contents(dice)
        self._put(machine, files, wait)

    def put_large(self, machine, dice):
        """One object that takes seconds to cross a slow link."""
        contents = _noise(dice, dice.randint(400_000, 2_500_000))
        self._put(machine, {f"{MARK}/large-{next(self._serial)}": contents}, wait=False)

    def put_backlog(self, machine, dice):
        """Enough to keep a slow link busy for some seconds, with versions of one name at both ends."""
        backlog = {f"{MARK}/backlog-{next(self._serial)}": _noise(dice, 15_000) for _ in range(dice.randint(60, 200))}
        self._put(machine, {LATEST: _contents(dice), **backlog}, wait=False)
        self.overwrite(machine, dice, wait=False)

    def put_on_a_full_disk(self, machine, dice):
        """If it is refused, waits for the alert. The last status is asked for once the time for that has passed."""
        if not self._put(machine, {f"{MARK}/{next(self._serial)}": _noise(dice, 200_000)}, wait=False):
            deadline = time.monotonic() + _ALERT_S
            while time.monotonic() < deadline and not has_alert(self.status(machine), "disk_full"):
                time.sleep(0.25)
            self.status(machine, was_refused=True)

    def write_off(self, machine):
        if answer := machine.ask("write-off"):
            self._record.note("write-off", machine=machine.name, **answer.facts())

    def overwrite(self, machine, dice, wait=True):
        """Gives the ids that were saved."""
        return self._put(machine, {LATEST: _contents(dice)}, wait)

    def overwrite_and_read(self, writer, analyst, dice):
        self.overwrite(writer, dice)
        self.read_latest(writer, analyst, dice)

    def read_latest(self, writer, analyst, dice, patience_s=15, **labels):
        """Whichever comes first has to find out what is new."""
        reads = [
            lambda: self.get(analyst, (None, f"{writer.name}/{LATEST}"), "name", patience_s, **labels),
            lambda: self.ls(analyst, prefix=f"{writer.name}/", **labels),
        ]
        for read in dice.sample(reads, 2):
            read()

    def get_watched(self, machine, name, patience_s=10, **labels):
        if answer := machine.ask("get", name, patience_s=patience_s):
            self._note_watched(machine, name, answer, **labels)

    def get_range(self, machine, name, dice):
        first, most = (dice.randrange(dice.choice([100, 5_000, 200_000])) for _ in range(2))
        if answer := machine.ask("get", name, "--range", f"{first}-{first + most}", patience_s=10):
            self._note_watched(machine, name, answer, "get range", first=first)

    def update_copies(self, machine, logger, patience_s=10, **labels):
        """`get -r` into a folder that is kept from one call to the next. Each file there counts as a read."""
        with logger.copies_lock:
            names, glob = list(logger.names), f"{logger.gateway.name}/{MARK}/*.csv"
            if answer := machine.ask("get", "-r", glob, "-o", logger.copies, patience_s=patience_s):
                copies = {path.name: path.read_bytes() for path in logger.copies.rglob("*.csv")}
                for name in names:
                    copy = answer._replace(out=copies.get(name.split("/")[-1], b""))
                    self._note_watched(machine, name, copy, is_copy=True, **labels)

    def get(self, machine, target, by, patience_s=3, **labels):
        if target is None:
            return
        id, name = target
        arguments = {"id": [id], "name": [name], "raw": ["--raw", id]}[by]
        if answer := machine.ask("get", *arguments, patience_s=patience_s):
            got = blake3(answer.out).hexdigest()
            self._record.note("get", machine=machine.name, id=id, name=name, by=by, got=got, **labels, **answer.facts())

    def sync(self, machine, timeout):
        if answer := machine.ask("sync", "--timeout", timeout):
            self._record.note("sync", machine=machine.name, **answer.facts())

    def members(self, machine):
        if (answer := machine.ask("members")) and answer.code == 0:
            removed = [line["name"] for line in answer.lines() if line["removed"]]
            self._record.note("members", machine=machine.name, removed=removed, **answer.facts())

    def status(self, machine, **labels):
        if answer := machine.ask("status"):
            status = answer.lines()[0] if answer.code == 0 else None
            self._record.note("status", machine=machine.name, status=status, **labels, **answer.facts())
            return status

    def ls(self, machine, prefix=None, **labels):
        if answer := machine.ask("ls", *([prefix] if prefix else [])):
            listed = [[line["id"], line.get("name"), line["copies"]] for line in answer.lines()]
            self._record.note("ls", machine=machine.name, prefix=prefix, listed=listed, **labels, **answer.facts())

    def sample(self, dice, count):
        return dice.sample(self._saved, min(count, len(self._saved)))

    def _put(self, machine, files, wait):
        flags, patience = (["--wait"], {"patience_s": 3}) if wait else ([], {})
        if answer := machine.ask("put", *flags, "--tar", "-", send=tar(files), **patience):
            sent = {f"{machine.name}/{name}": blake3(data).hexdigest() for name, data in files.items()}
            saved = {line["id"]: _full(machine, line["name"]) for line in answer.lines()}
            self._record.note("put", machine=machine.name, wait=wait, sent=sent, saved=saved, **answer.facts())
            self._saved += saved.items()
            return list(saved)

    def _note_watched(self, machine, name, answer, kind="get watched", **labels):
        got = {"got": blake3(answer.out).hexdigest(), "size": len(answer.out)}
        self._record.note(kind, machine=machine.name, name=name, **got, **labels, **answer.facts())

    def _recent(self, dice):
        return dice.choice(self._saved[-dice.choice([30, 300, 100_000]) :] or [None])


def _full(machine, name):
    return name if name.startswith(f"{machine.name}/") else f"{machine.name}/{name}"


def _contents(dice):
    # Past 256 KiB an object is stored and sent in another way.
    least, most = dice.choices([(0, 300), (300, 20_000), (260_000, 900_000)], [930, 68, 2])[0]
    size = dice.randint(least, most) + 8
    return rows(dice, 1 + size // 40, MARK).encode() if dice.random() < 0.5 else _noise(dice, size)


def _noise(dice, size):
    return MARK.encode() + dice.randbytes(size)
