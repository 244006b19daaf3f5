"""Files that are saved in several parts, and objects that take many frames."""

import time

from ..story import only_if
from .acts import LOG_NAMES, PUT_NAMES, put_one, write_file
from .feature import Feature, step

_NO_LINE_ENDS = bytes.maketrans(b"\r\n", b"  ")


class Large(Feature):
    def after_enrolling(self, dice):
        self._is_written = False

    @step(3)
    def a_long_log(self, dice):
        gateway = self.mesh.pick_gateway(dice, without=["no card"])
        only_if(not self._is_written)
        self._is_written = True
        # Lines of noise, which cost no time to pack, and a while to send.
        lines = (
            dice.randbytes(1000).translate(_NO_LINE_ENDS) + b"\n" for _ in range(dice.choice([17_000, 24_000, 42_000]))
        )
        write_file(self.mesh, gateway, LOG_NAMES[0], b"".join(lines))

    @step(1)
    def a_large_object(self, dice):
        put_one(self.mesh, self.mesh.pick_gateway(dice), PUT_NAMES[1], dice.randbytes(dice.randint(1 << 20, 5 << 20)))

    @step(3)
    def read_while_it_arrives(self, dice):
        station = self.mesh.pick_gateway(dice).station
        name = f"{station.name}/{LOG_NAMES[0]}"
        only_if(station.is_sending and name in station.writes)
        for _ in range(4):
            self.reads.one_way(dice.choice(self.mesh.analysts), name, dice)
            time.sleep(0.1)
