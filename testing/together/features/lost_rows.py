"""Loggers that only ever append, and whose files lose rows all the same: to a power cut, or to `--watch-delete`."""

import re

from .. import ways
from ..model import Disk, Producer, Station
from ..settle import catch_up
from ..story import only_if, wait_until
from .acts import append_rows, log, write_file
from .feature import Feature, step

NAME = "flow.csv"


class LostRows(Feature):
    draws = ["run --watch-delete --watch-finished-after", "settle --undo"]

    def after_enrolling(self, dice):
        """The gateway that deletes has a station to itself, since the model must know when each file goes."""
        mesh, station = self.mesh, Station("sluice")
        self._deleter = mesh.new_gateway(Disk(Producer(station.name, station)))
        self._deleter.settings |= {"watch-delete": True, "watch-finished-after": "1s"}
        mesh.admit("gateway", [self._deleter])
        mesh.spread_roster(mesh.admin)
        mesh.stations.append(station)
        mesh.gateways.append(self._deleter)
        self._deleter.start()

    @step(2.5)
    def cut_the_power(self, dice):
        """The logger goes on from what is left, before its gateway is back."""
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice, without=["no card"])
        only_if(mesh.can_replicate(gateway) and gateway.is_running)
        gateway.station.only_added_to.add(f"{gateway.station.name}/{NAME}")
        for _ in range(2):
            log(mesh, gateway, NAME, mesh.rows(dice, dice.choice([2, 5, 400])))
            catch_up(mesh, gateway)
        rows = gateway.disk.files[NAME].data.splitlines(keepends=True)
        kept = b"".join(rows[: dice.randrange(len(rows))])
        with mesh.stopped(gateway, kill=True):
            write_file(mesh, gateway, NAME, kept + mesh.rows(dice, dice.choice([1, 5, 400])), in_place=True)
        self._read(gateway, NAME, dice)

    @step(1.5)
    def pause_until_the_file_is_deleted(self, dice):
        mesh, gateway, name = self.mesh, self._deleter, f"{self.mesh.scratch('gate').name}.csv"
        only_if(mesh.can_replicate(gateway) and gateway.is_running)
        log(mesh, gateway, name, mesh.rows(dice, dice.choice([2, 400])))
        wait_until("stands still", lambda: (gateway.card / name).exists() and f"{name} is not deleted")
        catch_up(mesh, gateway)
        write = append_rows(mesh, gateway, name, mesh.rows(dice, 3))
        gateway.station.only_added_to.add(write.name)
        gateway.station.joined.add(write.name)
        wait_until("stands still", lambda: (gateway.card / name).exists() and f"{name} is not deleted again")
        mesh.sync(gateway)
        gateway.disk.confirm_files()
        self._read(gateway, name, dice)

    def _read(self, gateway, name, dice):
        catch_up(self.mesh, gateway)
        reader, name = dice.choice(self.mesh.analysts), f"{gateway.station.name}/{name}"
        warned = self.reads.every_way(reader, name)[0]
        if (offer := re.search(r"`settle (\w+)`", warned.word)) and dice.random() < 0.5:
            self._settle_for_a_while(reader, name, offer[1])

    def _settle_for_a_while(self, reader, name, id):
        self.mesh.administer("settle", id)
        if f"`settle {id}`" in (answer := ways.get(self.mesh, reader, name)).word:
            self.mesh.name(name).fail("settled, and still warned of", answer)
        self.mesh.administer("settle", "--undo", id)
        self.reads.every_way(reader, name)
