"""An analyst leaves `get -r --follow` going. Its folder comes to hold what `get` gives, and other commands still work."""

from subprocess import DEVNULL

from .. import ways
from ..settle import catch_up
from ..story import only_if, wait_until
from .acts import write_something
from .feature import Feature, step


class Following(Feature):
    draws = ["get --follow"]

    @step(2)
    def follow_for_a_while(self, dice):
        mesh, gateway, reader = self.mesh, self.mesh.pick_gateway(dice), dice.choice(self.mesh.analysts)
        only_if(mesh.can_replicate(gateway) and gateway.is_running and "cloned" not in gateway.troubles)
        if dice.random() < 0.3:
            reader.stop()
            reader.troubles["stopped"] = reader.start
        folder, prefix = mesh.scratch("followed"), f"{gateway.station.name}/"
        mesh.tell(f"{reader.name} follows {prefix}", depth=2)
        with reader.spawn(
            "get", "--recursive", prefix, "--follow", "--output", folder, stdout=DEVNULL, stderr=DEVNULL
        ) as follower:
            try:
                write_something(mesh, gateway, dice)
                catch_up(mesh, gateway)
                name = max(gateway.station.all_writes(), key=lambda write: write.made).name
                answer = self.reads.judge(reader, name, ways.get(mesh, reader, name))
                if answer.data is not None:
                    wait_until("stands still", lambda: _differs(folder / name, answer.data))
                    self.reads.one_way(reader, name, dice)
            finally:
                follower.kill()


def _differs(path, data):
    return (not path.exists() or path.read_bytes() != data) and f"--follow has not brought {path.name} up to date"
