"""A gateway's card fills up. What it confirms meanwhile is still saved, and it goes on by itself once there is room."""

import os
import subprocess
from contextlib import suppress

from ..story import only_if
from .acts import write_something
from .feature import Feature, step


class FullCards(Feature):
    def before_enrolling(self, dice):
        self._gateway = self.mesh.gateways[0]
        self._can_fill = self.mesh.mount(self._gateway.home)

    @step(2.5)
    def fill(self, dice):
        mesh, gateway = self.mesh, self._gateway
        only_if(self._can_fill and gateway in mesh.gateways and "full card" not in gateway.troubles)
        mesh.tell(f"the card of {gateway.name} is full", depth=2)
        mesh.alerts |= {
            "disk_full",
            "disk_errors",
            "store_stuck",
            "watch_unsaved",
            "removal_unstored",
            "not_replicating",
        }
        usage = os.statvfs(gateway.home)
        _resize(gateway.home, (usage.f_blocks - usage.f_bfree) * usage.f_frsize + (40 << 20))
        with suppress(OSError), open(gateway.home / "filler", "wb", buffering=0) as filler:
            while True:  # Until there is no room.
                filler.write(bytes(1 << 20))
        gateway.troubles["full card"] = lambda: _empty(gateway.home)
        for _ in range(2):
            write_something(mesh, gateway, dice)


def _empty(home):
    _resize(home, 2 << 30)
    (home / "filler").unlink()


def _resize(home, size_bytes):
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", home], check=True)
