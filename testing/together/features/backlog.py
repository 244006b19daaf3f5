"""A backlog that the newest objects overtake, on a link that is too slow to fill the hole at once."""

import time

from ..story import only_if
from .acts import put_many, write_something
from .feature import Feature, step


class Backlog(Feature):
    @step(2.5)
    def pile_up_and_begin_to_drain(self, dice):
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice, without=["full card"])
        only_if(gateway.is_running)
        mesh.impair_link(gateway, "down")
        for _ in range(2):
            write_something(mesh, gateway, dice)
            folder = mesh.scratch("backlog").name
            put_many(mesh, gateway, {f"{folder}/{n}": dice.randbytes(30_000) for n in range(dice.randint(10, 25))})
        write_something(mesh, gateway, dice)
        mesh.impair_link(gateway, "slow")
        gateway.ask("sync", "--timeout", "1s")
        write_something(mesh, gateway, dice)
        time.sleep(dice.uniform(0, 0.5))
        if dice.random() < 0.5:
            mesh.impair_link(gateway, "down")
