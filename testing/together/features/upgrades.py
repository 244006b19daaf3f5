"""The mesh begins on the first release, and is upgraded with a backlog waiting. Later a gateway tries to go back."""

import subprocess
import time
from subprocess import DEVNULL

from ..story import only_if, wait_until
from .acts import LOG_NAMES, PUT_NAMES, log, put_one
from .feature import Feature, step


class Upgrades(Feature):
    def before_enrolling(self, dice):
        self._old = self.mesh.options.old_program
        self._begins_old = self._old and dice.random() < 0.7
        if self._begins_old:
            for machine in self.mesh.machines:
                machine.program = self._old

    def after_enrolling(self, dice):
        if not self._begins_old:
            return
        mesh, gateway = self.mesh, self.mesh.gateways[0]
        self._write(gateway, dice)
        mesh.sync(gateway)
        mesh.set_link(gateway, "down")
        self._write(gateway, dice)
        mesh.alerts |= {"other_version", "holders_dark", "below_three", "offline", "not_replicating"}
        groups = [[gateway], mesh.archives, mesh.analysts, mesh.gateways[1:]]
        dice.shuffle(groups)
        for group in groups:
            for machine in group:
                with mesh.stopped(machine):
                    mesh.tell(f"{machine.name} is upgraded", depth=2)
                    machine.program = mesh.options.program
            if group == [gateway] or group == mesh.archives:
                mesh.set_link(gateway, "up")
            if group == [gateway] and mesh.archives[0].program == self._old:
                wait_until("no alert", lambda: _lacks_alert(gateway))
        for machine in mesh.archives + mesh.analysts:
            mesh.sync(machine, quietly=True)
        for analyst in mesh.analysts:
            mesh.await_all_archives(analyst)

    @step(1.5)
    def go_back(self, dice):
        """The first release must not harm the folder."""
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice, without=["no card", "full card"])
        only_if(self._old)
        if dice.random() < 0.7:
            mesh.impair_link(gateway, "down")
        self._write(gateway, dice)
        with mesh.stopped(gateway):
            mesh.tell(f"the first release is run on {gateway.name}", depth=2)
            with subprocess.Popen([self._old, "--dir", gateway.folder, "run"], stdout=DEVNULL, stderr=DEVNULL) as old:
                time.sleep(0.5)
                old.terminate()

    def _write(self, gateway, dice):
        put_one(self.mesh, gateway, PUT_NAMES[0], self.mesh.contents(dice))
        log(self.mesh, gateway, LOG_NAMES[0], self.mesh.rows(dice, 3))
        self.mesh.let_watcher_scan()


def _lacks_alert(gateway):
    gateway.ask("sync", "--timeout", "1s", quietly=True)
    return "other_version" not in gateway.alerts() and f"{gateway.name} lacks other_version"
