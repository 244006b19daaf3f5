"""`put`, in each of its forms."""

import os
import time

from ..story import Failure, only_if
from .acts import DAY_S, PUT_NAMES, file_times, pick, put, put_many, put_one
from .feature import Feature, step


class Put(Feature):
    draws = ["put --name --tar --wait"]

    @step(4)
    def from_standard_input(self, dice):
        data = b"" if dice.random() < 0.05 else self.mesh.contents(dice)
        put_one(self.mesh, self.mesh.pick_gateway(dice), pick(PUT_NAMES, dice), data)

    @step(2)
    def and_wait(self, dice):
        gateway = self.mesh.pick_gateway(dice)
        only_if(self.mesh.can_replicate(gateway))
        write = put_one(self.mesh, gateway, pick(PUT_NAMES, dice), self.mesh.contents(dice), "--wait")
        self.reads.one_way(dice.choice(self.mesh.analysts), write.name, dice)

    @step(1)
    def a_tar_stream(self, dice):
        put_many(self.mesh, self.mesh.pick_gateway(dice), {name: self.mesh.contents(dice) for name in PUT_NAMES})

    @step(0.5)
    def two_files_of_one_name(self, dice):
        """One would hide the other."""
        gateway, paths = self.mesh.pick_gateway(dice), [self.mesh.scratch("month") / "04.csv" for _ in range(2)]
        for path in paths:
            path.parent.mkdir()
            path.write_bytes(self.mesh.contents(dice))
        reply = gateway.ask("put", *paths)
        if not reply.code or reply.out:
            raise Failure("one file hides another", reply.out)

    @step(2)
    def a_file_and_a_folder(self, dice):
        """They are named as `cp -r` would name them, and dated when they were written."""
        gateway, folder = self.mesh.pick_gateway(dice), self.mesh.scratch("files")
        files = {name: self.mesh.contents(dice) for name in PUT_NAMES}
        written_s = time.time() - dice.choice([0, 0, 0, 3 * DAY_S])
        for name, data in files.items():
            (folder / name).parent.mkdir(exist_ok=True)
            (folder / name).write_bytes(data)
            os.utime(folder / name, (written_s, written_s))
        put(self.mesh, gateway, files, folder / "notes.txt", folder / "2027", times_s=file_times(gateway, written_s))
