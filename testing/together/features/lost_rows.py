"""Loggers that only ever append, and whose files lose rows all the same: to a power cut, or to `--watch-delete`.

Those rows must stay listed.
"""

import re

from ..model import Disk, Producer, Station
from ..settle import catch_up
from ..story import Failure, only_if, wait_until
from .acts import log, write_file
from .feature import Feature, step

NAME = "flow.csv"


class LostRows(Feature):
    draws = ["run --watch-delete --watch-delete-unsent --watch-finished-after", "settle --undo"]

    def after_enrolling(self, dice):
        """The gateway that deletes has a station to itself, since the model must know when each file goes."""
        mesh, station = self.mesh, Station("sluice")
        self._deleter = mesh.new_gateway(Disk(Producer(station.name, station)))
        # A file goes only once its rows have been sent, so those must not wait for company.
        self._deleter.settings |= {"watch-delete": True, "watch-finished-after": "1s", "watch-gather-for": "0s"}
        if dice.random() > 0.75:
            self._deleter.settings["watch-delete-unsent"] = True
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
        for _ in range(2):
            log(mesh, gateway, NAME, mesh.rows(dice, dice.choice([2, 5, 400])))
            catch_up(mesh, gateway)
        rows = gateway.disk.files[NAME].data.splitlines(keepends=True)
        kept = b"".join(rows[: dice.randrange(len(rows))])
        with mesh.stopped(gateway, kill=True):
            write_file(mesh, gateway, NAME, kept + mesh.rows(dice, dice.choice([1, 5, 400])), in_place=True)
        self._read(gateway, NAME, b"".join(rows), dice)

    @step(1.5)
    def pause_until_the_file_is_deleted(self, dice):
        mesh, gateway, name = self.mesh, self._deleter, f"{self.mesh.scratch('gate').name}.csv"
        only_if(mesh.can_replicate(gateway) and gateway.is_running)
        log(mesh, gateway, name, mesh.rows(dice, dice.choice([2, 400])))
        wait_until("stands still", lambda: (gateway.card / name).exists() and f"{name} is not deleted")
        catch_up(mesh, gateway)
        first, second = gateway.disk.delete_file(name).data, mesh.rows(dice, 3)
        log(mesh, gateway, name, second)
        wait_until("stands still", lambda: (gateway.card / name).exists() and f"{name} is not deleted again")
        mesh.sync(gateway)
        gateway.disk.confirm_files()
        gateway.disk.delete_file(name)
        self._read(gateway, name, first + second, dice)

    def _read(self, gateway, name, rows, dice):
        catch_up(self.mesh, gateway)
        reader, station = dice.choice(self.mesh.analysts), gateway.station
        self.reads.every_way(reader, f"{station.name}/{name}")
        # An admin may have hidden some of them since.
        is_all_shown = all(write.must_show for write in station.writes[f"{station.name}/{name}"])
        word = self.reads.rows(reader, station, rows if is_all_shown else b"")
        if (offer := re.search(r"`settle (\w+)`", word)) and dice.random() < 0.5:
            self._settle_for_a_while(reader, station, offer[1])

    def _settle_for_a_while(self, reader, station, id):
        def is_warned_of():
            return f"`settle {id}`" in reader.ask("get", "-r", f"{station.name}/", "-o", self.mesh.scratch("rows")).error

        self.mesh.administer("settle", id)
        if is_warned_of():
            raise Failure("settled, and still warned of", id)
        self.mesh.administer("settle", "--undo", id)
        if not is_warned_of():
            raise Failure("no longer settled, and not warned of", id)
