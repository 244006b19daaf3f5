"""The busiest honest users. No limit that is meant for a thief may stop them."""

import time
from concurrent.futures import ThreadPoolExecutor

from ..story import only_if, wait_until
from .acts import put_one, write_file
from .feature import Feature, step


class Busy(Feature):
    draws = ["run --watch-finished-after"]

    @step(1)
    def put_and_wait_many_times(self, dice):
        gateway = self.mesh.pick_gateway(dice)
        only_if(self.mesh.can_replicate(gateway) and gateway.is_running)
        for _ in range(dice.randint(40, 150)):
            put_one(self.mesh, gateway, "often.txt", self.mesh.rows(dice, 1), "--wait")

    @step(1)
    def read_many_times(self, dice):
        station, reader = self.mesh.pick_gateway(dice).station, dice.choice(self.mesh.analysts)
        only_if(station.writes)
        for _ in range(40):
            self.reads.one_way(reader, min(station.writes, key=lambda name: len(station.writes[name][-1].data)), dice)

    @step(1)
    def a_file_that_never_rests(self, dice):
        """A recorder adds to a file that has no lines, more often than it is scanned. Some of it must arrive meanwhile."""
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice, without=["stolen", "cloned"])
        only_if(mesh.can_replicate(gateway) and gateway.is_running)
        with mesh.stopped(gateway):
            gateway.settings["watch-finished-after"] = "1s"
        name = f"{mesh.scratch('sound').name}.raw"
        write_file(mesh, gateway, name, b"")
        with open(gateway.card / name, "ab", buffering=0) as file, ThreadPoolExecutor(1) as pool:
            arrival = pool.submit(wait_until, "watched file never arrives", lambda: _nothing_of(mesh, gateway, name))
            sound = b""
            while not arrival.done():
                sample = b"%d\n" % len(sound)
                sound += sample
                file.write(sample)
                time.sleep(0.02)
        gateway.disk.append(name, sound, gateway.disk.files[name].times_s)
        arrival.result()


def _nothing_of(mesh, gateway, name):
    listed = mesh.admin.ask("ls", "--names", f"{gateway.station.name}/{name}", quietly=True).lines()
    return not any(line["size"] for line in listed) and f"{name} grows all the time, and none of it has come"
