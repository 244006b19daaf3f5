"""What is done to the machines. Each fault ends by itself, and leaves its machine running."""

import shutil
import subprocess
import time
from contextlib import ExitStack, contextmanager

from . import clocks
from .fleet import each
from .machine import Machine


class Faults:
    """Only the two `unlucky` archives lose data, because the promises cover any two losses and no more."""

    def __init__(self, fleet, unlucky, over):
        self._fleet, self._record, self._unlucky, self._over = fleet, fleet.record, unlucky, over
        self._spared = set(fleet.archives) - set(unlucky)

    def spare(self, machine):
        """From now on, this machine's disk loses nothing that was synced."""
        self._spared.add(machine)

    def act(self, dice):
        fleet = self._fleet
        pool = dice.choices([fleet.gateways, fleet.archives, self._unlucky, fleet.analysts], [10, 4, 1, 2])[0]
        self.strike(dice.choice(pool), dice)

    def strike(self, machine, dice):
        if machine.fault_lock.acquire(blocking=False):
            try:
                dice.choice(self._open_to(machine))(machine, dice)
            finally:
                machine.fault_lock.release()

    def decay(self, dice):
        """Rot is too rare among the other faults."""
        archive = dice.choice(self._unlucky)
        with archive.fault_lock:
            self.rot(archive, dice)

    def _open_to(self, machine):
        faults = [self.kill, self.kill, self.pause, self.cut]
        faults += [self.cut_power] * 4 if machine.disk else []
        faults += [self.wipe, self.roll_back] if machine not in self._spared else []
        return faults + ([self.rot] if machine in self._unlucky else [])

    def kill(self, machine, dice):
        with self._fault("kill", [machine]):
            machine.kill()
            self._over.wait(dice.choice([0, 0.5, 3]))
            machine.start()

    def pause(self, machine, dice):
        with self._fault("pause", [machine]):
            machine.pause()
            self._over.wait(dice.choice([0.3, 1, 1, 3, 12]))
            machine.resume()

    def cut(self, machine, dice):
        self._part("cut", [machine], dice.choice([0.3, 1, 3, 12]))

    def partition(self, dice, seconds):
        share = dice.choice([0.1, 0.3, 0.5])
        self._part("partition", [machine for machine in self._fleet.machines if dice.random() < share], seconds)

    def cut_power(self, machine, _dice):
        with self._fault("power cut", [machine]):
            machine.switch_off()
            machine.disk.cut_power()
            if machine.role == "archive":
                self._fleet.examine(machine, occasion="power cut")
            machine.start()

    def black_out(self):
        """Every archive loses power at once, so that no copy can hide the loss of another."""
        archives = self._fleet.archives
        with ExitStack() as stack:
            for archive in archives:
                stack.enter_context(archive.fault_lock)
            with self._fault("blackout", archives):
                each(Machine.switch_off, archives, at_once=len(archives))
                each(lambda archive: archive.disk and archive.disk.cut_power(), archives)
                each(lambda archive: self._fleet.examine(archive, occasion="blackout"), archives, at_once=8)
                each(Machine.start, archives)

    def wipe(self, machine, _dice):
        with self._fault("wipe", [machine], loses_since=0):
            machine.switch_off()
            shutil.rmtree(machine.folder / "data", ignore_errors=True)
            _sync(machine)
            machine.start()

    def roll_back(self, machine, dice):
        """Images the whole folder, runs on for a while, and puts the image back."""
        with self._fault("image", [machine]):
            imaged_at = self._record.now()
            machine.switch_off()
            shutil.copytree(machine.folder, machine.image, ignore=shutil.ignore_patterns("run"))
            machine.start()
        self._over.wait(dice.choice([1, 3, 10]))
        with self._fault("rollback", [machine], loses_since=imaged_at):
            machine.switch_off()
            shutil.rmtree(machine.folder)
            shutil.move(machine.image, machine.folder)
            _sync(machine)
            machine.start()

    def rot(self, machine, dice):
        files = [path for kind in ("segments", "large", "keys") for path in machine.folder.glob(f"data/{kind}/*")]
        with self._fault("rot", [machine], loses_since=0):
            for path in dice.sample(files, min(3, len(files))):
                _flip_a_bit(path, dice)

    def _part(self, what, machines, seconds):
        with self._fault(what, machines):
            self._fleet.cut_off(machines)
            self._over.wait(seconds)
            self._fleet.rejoin(machines)

    @contextmanager
    def _fault(self, what, machines, loses_since=None):
        began = self._record.now()
        yield
        names = [machine.name for machine in machines]
        self._record.note("fault", what=what, machines=names, began=began, loses_since=loses_since)


class HarshFaults(Faults):
    """Adds those that need packet links, or that a short run has no time to recover from."""

    def __init__(self, fleet, unlucky, over, clients):
        super().__init__(fleet, unlucky, over)
        self._clients = clients

    def _open_to(self, machine):
        faults = super()._open_to(machine) + [self.throttle, self.starve]
        # A laptop whose clock jumps ahead rightly finds every station overdue, so laptops keep the error that they have.
        faults += [self.set_clock] if machine.role != "analyst" else []
        return faults + ([self.fill] * 2 if machine.disk else [])

    def throttle(self, machine, dice):
        """The line carries far less than is offered to it, in one direction or in both."""
        rates = dice.choice([(64, None), (None, 64), (256, 256)])
        with self._fault("throttle", [machine]):
            self._fleet.links.throttle(machine.address, *rates)
            self._over.wait(dice.choice([1, 3, 12]))
            self._fleet.links.throttle(machine.address)

    def starve(self, machine, dice):
        """The node gets a twentieth of the time, as on a machine that is overloaded."""
        deadline = time.monotonic() + dice.choice([1, 3, 12])
        with self._fault("starve", [machine]):
            while time.monotonic() < deadline and not self._over.wait(0.02):
                machine.pause()
                self._over.wait(0.38)
                machine.resume()

    def set_clock(self, machine, dice):
        with self._fault("clock", [machine]):
            machine.switch_off()
            machine.clock_offset_s = dice.choice([0, clocks.wrong_offset_s(dice), clocks.wrong_offset_s(dice)])
            machine.start()

    def fill(self, machine, dice):
        with self._fault("full", [machine]), machine.disk.full():
            if machine.role == "gateway":
                self._clients.put_on_a_full_disk(machine, dice)
            if dice.random() < 0.3:
                machine.start()
            self._over.wait(dice.choice([0.3, 1, 3, 12]))

    def rot_backlog(self, dice):
        """A gateway's card damages what it has yet to send, whether its node is running or not."""
        gateway = dice.choice(self._fleet.rotting)
        with gateway.fault_lock, self._fault("backlog rot", [gateway], loses_since=0):
            away = [gateway]
            self._fleet.cut_off(away)
            for _ in range(3):
                self._clients.put(gateway, dice)
            if is_stopped := dice.random() < 0.5:
                gateway.switch_off()
            files = [path for path in gateway.folder.glob("data/outbox/**/*") if path.is_file()]
            for path in dice.sample(files, min(2, len(files))):
                _flip_a_bit(path, dice)
            if is_stopped:
                gateway.start()
            self._fleet.rejoin(away)


def _sync(machine):
    """A later power cut must not undo what the driver itself wrote."""
    if machine.disk:
        subprocess.run(["sync", "--file-system", machine.mount], check=True)


def _flip_a_bit(path, dice):
    try:
        with open(path, "r+b") as file:
            at = dice.randrange(max(1, file.seek(0, 2)))
            file.seek(at)
            flipped = bytes(byte ^ 1 for byte in file.read(1))
            file.seek(at)
            file.write(flipped)
    except FileNotFoundError:
        pass  # The running node has just replaced it.
