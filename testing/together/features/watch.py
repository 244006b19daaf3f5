"""A logger that writes in a watched folder."""

from ..story import only_if
from .acts import DAY_S, LOG_NAMES, log, pick, write_file
from .feature import Feature, step


class Watch(Feature):
    @step(7)
    def add_rows(self, dice):
        gateway, name = self._gateway(dice), pick(LOG_NAMES, dice)
        for _ in range(dice.choice([1, 1, 3])):
            log(self.mesh, gateway, name, self.mesh.rows(dice, dice.choice([1, 1, 5, 400])))
            if dice.random() < 0.8:
                self.mesh.let_watcher_scan()

    @step(1)
    def rewrite(self, dice):
        rows = self.mesh.rows(dice, dice.randint(1, 30))
        write_file(self.mesh, self._gateway(dice), pick(LOG_NAMES, dice), rows, age_s=dice.choice([0, 0, 3 * DAY_S]))

    @step(1)
    def take_a_photograph(self, dice):
        write_file(self.mesh, self._gateway(dice), "camera.jpg", dice.randbytes(dice.randint(100, 400_000)))
        self.mesh.let_watcher_scan()

    @step(1)
    def rotate(self, dice):
        gateway, name = self._gateway(dice), pick(LOG_NAMES, dice)
        only_if(name in gateway.disk.files)
        new_name = f"{self.mesh.scratch('rotated').name}.csv"
        (gateway.card / name).rename(gateway.card / new_name)
        old = gateway.disk.delete_file(name)
        old.has_moved = True
        write = gateway.disk.write_file(new_name, old.data, old.times_s, like=old)
        self.mesh.tell(f"the logger of {gateway.name} renames {name} to {new_name}: {write}", depth=2)
        log(self.mesh, gateway, name, self.mesh.rows(dice, 2))

    @step(0.5)
    def delete(self, dice):
        gateway, name = self._gateway(dice), pick(LOG_NAMES, dice)
        only_if(name in gateway.disk.files)
        (gateway.card / name).unlink()
        gateway.disk.delete_file(name)
        self.mesh.tell(f"the logger of {gateway.name} deletes {name}", depth=2)

    def _gateway(self, dice):
        return self.mesh.pick_gateway(dice, without=["no card"])
