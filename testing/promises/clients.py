"""The commands that users run. Each notes what it sent and got back, and judges nothing."""

import io
import itertools
import tarfile

from blake3 import blake3

MARK = "for-analysts-only"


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
            files[f"{MARK}/latest"] = _contents(dice)
        self._put(machine, files, wait)

    def put_large(self, machine, dice):
        """One object that takes seconds to cross a slow link."""
        contents = MARK.encode() + dice.randbytes(dice.randint(400_000, 2_500_000))
        self._put(machine, {f"{MARK}/large-{next(self._serial)}": contents}, wait=False)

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
            self._record.note("ls", machine=machine.name, listed=listed, **labels, **answer.facts())

    def sample(self, dice, count):
        return dice.sample(self._saved, min(count, len(self._saved)))

    def _put(self, machine, files, wait):
        flags, patience = (["--wait"], {"patience_s": 3}) if wait else ([], {})
        if answer := machine.ask("put", *flags, "--tar", "-", send=_tar(files), **patience):
            sent = {f"{machine.name}/{name}": blake3(data).hexdigest() for name, data in files.items()}
            saved = {line["id"]: _full(machine, line["name"]) for line in answer.lines()}
            self._record.note("put", machine=machine.name, wait=wait, sent=sent, saved=saved, **answer.facts())
            self._saved += saved.items()

    def _recent(self, dice):
        return dice.choice(self._saved[-dice.choice([30, 300, 100_000]) :] or [None])


def _full(machine, name):
    return name if name.startswith(f"{machine.name}/") else f"{machine.name}/{name}"


def _contents(dice):
    # Past 256 KiB an object is stored and sent in another way.
    least, most = dice.choices([(0, 300), (300, 20_000), (260_000, 900_000)], [930, 68, 2])[0]
    return MARK.encode() + dice.randbytes(dice.randint(least, most) + 8)


def _tar(files):
    stream = io.BytesIO()
    with tarfile.open(fileobj=stream, mode="w") as tar:
        for name, data in files.items():
            header = tarfile.TarInfo(name)
            header.size = len(data)
            tar.addfile(header, io.BytesIO(data))
    return stream.getvalue()
