"""Six archives fall into two halves, each enough to replicate. Gateways move between them, and so meet archives that lag."""

from ..causes import PARTED
from ..story import only_if
from .acts import write_something
from .feature import Feature, step
from .kills import darken


class Partitions(Feature):
    def before_enrolling(self, dice):
        self.mesh.archives += [self.mesh.new_machine(f"archive-{n}") for n in (4, 5)]
        for archive in self.mesh.archives:
            archive.use_proxy()

    @step(4)
    def part_or_cross_over(self, dice):
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice)
        if not mesh.far_side:
            only_if(mesh.has_all_archives)
            darken(mesh)
            mesh.causes.add(PARTED)
            mesh.set_far_side(set(dice.sample(mesh.archives, 3)))
            mesh.admin.troubles["partition"] = self._heal
        mesh.set_far_side(mesh.far_side ^ {gateway})
        write_something(mesh, gateway, dice)
        if not gateway.ask("sync", "--timeout", "2s").code:
            gateway.disk.confirm_outbox()

    def _heal(self):
        self.mesh.set_far_side(set())
        for analyst in self.mesh.analysts:
            self.mesh.sync(analyst)
            self.mesh.await_all_archives(analyst)
