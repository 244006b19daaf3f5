"""What goes wrong during the storm. Only the first two archives ever lose data or lie."""

import random
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import cycle

from ...fleet.disks import sh, spoil
from ..fleet import Fleet, Machine
from ..liar import Liar
from ..record import wrong_offset_s


class Faults:
    def __init__(
        self, fleet: Fleet, archives: list[Machine], gateways: list[Machine], readers: list[Machine], is_mild: bool
    ) -> None:
        self.fleet, self.archives, self.gateways, self.readers = fleet, archives, gateways, readers
        self.is_mild, self.laptops = is_mild, [reader for reader in readers if reader.runs]
        # In turn, so that a short run has them all. The first turn of `put_back` only takes the image.
        self.harms = cycle([(self.put_back, 0), (self.rot, 1), (self.lie, 1), (self.put_back, 0), (self.wipe, 1)])

    @contextmanager
    def fault(self, machine: Machine, kind: str) -> Iterator[dict[str, object]]:
        facts: dict[str, object] = {}
        with machine.trouble:
            t0 = self.fleet.record.now()
            yield facts
            self.fleet.record.add("fault", who=machine.name, kind=kind, t0=t0, **facts)

    def any(self, dice: random.Random) -> None:
        machine = dice.choice([*self.archives, *self.gateways, *self.gateways, *self.laptops])
        kind, seconds = dice.choice(["kill", "power", "starve", "cut", "slow"]), dice.uniform(0.5, 6)
        with self.fault(machine, kind):
            if kind == "starve":
                machine.starve(seconds)
            elif kind == "cut":
                self.fleet.links.cut(machine.name, [machine.name], None, "hang")
                time.sleep(seconds)
                self.fleet.links.mend(machine.name)
            elif kind == "slow":
                self.fleet.set_slow(machine.name, (32_000, 0.1))
                time.sleep(seconds)
                self.fleet.set_slow(machine.name, None)
            else:
                with machine.switched_off():
                    if kind == "power" and machine.disk:
                        machine.disk.cut_power()
                    time.sleep(seconds)

    def split(self, dice: random.Random) -> None:
        side = [m.name for m in dice.sample(self.archives, 3) + dice.sample(self.gateways + self.readers, 2)]
        t0 = self.fleet.record.now()
        self.fleet.links.cut("split", side, None, dice.choice(["hang", "reset"]))
        time.sleep(dice.uniform(3, 10))
        self.fleet.links.mend("split")
        self.fleet.record.add("fault", who="mesh", kind="split", side=side, t0=t0)

    def move_a_clock(self, dice: random.Random) -> None:
        machine = dice.choice(dice.choice([self.archives, self.laptops] + [self.gateways] * (not self.is_mild)))
        with self.fault(machine, "clock") as facts:
            facts["by"] = offset_s = wrong_offset_s(dice)
            with machine.shim.set(facts, clock_offset_s=offset_s):
                time.sleep(dice.uniform(1, 6))

    def harm_an_archive(self, dice: random.Random) -> None:
        harm, which = next(self.harms)
        harm(self.archives[which], dice)

    def lose_a_card(self, dice: random.Random) -> None:
        dice.choice([self.wipe, self.wipe, self.put_back])(self.gateways[-1], dice)

    def wipe(self, machine: Machine, _: random.Random) -> None:
        with self.fault(machine, "wipe"), machine.switched_off():
            shutil.rmtree(machine.dir / "data", ignore_errors=True)

    def put_back(self, machine: Machine, _: random.Random) -> None:
        image = self.fleet.root / f"{machine.name}.image"
        with self.fault(machine, "rollback" if image.exists() else "kill"), machine.switched_off():
            if image.exists():
                if (inbox := machine.dir / "inbox").exists():  # That is the logger's, whose own card never fails.
                    shutil.copytree(inbox, image / "inbox", dirs_exist_ok=True)
                shutil.rmtree(machine.dir)
                sh("mv", image, machine.dir)
            else:
                machine.copy_to(image)

    def rot(self, archive: Machine, dice: random.Random) -> None:
        with self.fault(archive, "rot"):
            for place in ("segments", "large"):
                for path in sorted((archive.dir / "data" / place).glob("*")):
                    spoil(path, dice, dice.random() < 0.5)

    def lie(self, archive: Machine, dice: random.Random) -> None:
        with self.fault(archive, "liar") as facts, archive.switched_off():
            liar = Liar(archive, self.archives, dice)
            time.sleep(dice.uniform(4, 10))
            liar.end()
            facts["told"] = liar.told
