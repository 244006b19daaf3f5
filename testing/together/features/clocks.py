"""A gateway boots with a wrong clock."""

import time
from pathlib import Path

from .acts import DAY_S, write_something
from .feature import Feature, step


class Clocks(Feature):
    @step(2.5)
    def boot_at_another_time(self, dice):
        gateway = self.mesh.pick_gateway(dice)
        offset_s = dice.choice([0, 2 * DAY_S, 2 * DAY_S, -2 * DAY_S, 3650 * DAY_S, 600 - int(time.time())])
        with self.mesh.stopped(gateway, kill=dice.random() < 0.5):
            self.mesh.tell(f"the clock of {gateway.name} is out by {offset_s / DAY_S:.0f} days", depth=2)
            gateway.clock_offset_s, gateway.disk.producer.had_wrong_clock = offset_s, True
            fake = {"FAKETIME": f"{offset_s:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
            gateway.env.update(LD_PRELOAD=str(_library()), **fake)
        if dice.random() < 0.5:
            write_something(self.mesh, gateway, dice)


def _library():
    found = sorted(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    if not found:
        raise RuntimeError("libfaketime is missing: run scripts/install-test-tools.sh")
    return found[0]
