"""Bits flip: in what an archive holds, which is repaired; or in what a gateway has yet to send, which is reported."""

from ..causes import ROTTED
from ..settle import catch_up
from ..story import Failure, only_if
from .acts import PUT_NAMES, put_one, write_something
from .feature import Feature, step
from .kills import darken


class Rot(Feature):
    draws = ["verify", "write-off --yes"]

    @step(1.5)
    def on_an_archive(self, dice):
        mesh, archive = self.mesh, self.mesh.archives[1]
        only_if(mesh.has_all_archives)
        files = sorted(path for kind in ("segments", "large") for path in archive.folder.glob(f"data/{kind}/*"))
        only_if(files)
        darken(mesh)
        mesh.alerts |= {"damaged", "audit_failed"}
        mesh.tell(f"a bit flips on {archive.name}", depth=2)
        _flip_two_bits(dice.choice(files), dice.random())
        archive.ask("verify")

    @step(1.5)
    def on_a_gateway(self, dice):
        """The loss is made known at once, so that nothing else can hide it."""
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice, without=["stolen", "cloned"])
        only_if(mesh.can_replicate(gateway) and gateway.is_running)
        catch_up(mesh, gateway)
        mesh.set_link(gateway, "down")
        known = set(gateway.folder.glob("data/outbox/**/*"))
        lost = put_one(mesh, gateway, PUT_NAMES[1], dice.randbytes(2 << 20))
        gateway.stop()
        new = set(gateway.folder.glob("data/outbox/**/*")) - known
        mesh.tell(f"{lost} rots", depth=2)
        _flip_two_bits(max(new, key=lambda path: path.stat().st_size), 0.5)
        gateway.disk.outbox.remove(lost)
        gateway.station.abandoned.add(lost)
        gateway.start()
        write_something(mesh, gateway, dice)
        mesh.causes.add(ROTTED)
        mesh.alerts.add("saved_lost")
        mesh.set_link(gateway, "up")
        if not gateway.ask("sync", "--timeout", "25s").code or "saved_lost" not in gateway.alerts():
            raise Failure("no alert", f"{gateway.name} has lost {lost}")
        gateway.must("write-off")
        put_one(mesh, gateway, PUT_NAMES[1], mesh.contents(dice), "--wait")
        mesh.admin.troubles["rot"] = lambda: _accept(mesh)


def _accept(mesh):
    mesh.await_all_archives(mesh.admin)
    mesh.administer("write-off", "--yes")


def _flip_two_bits(path, share):
    # An outbox would mend them from the file's parity.
    path.with_name(f"parity-{path.name}").unlink(missing_ok=True)
    with open(path, "r+b") as file:
        at = int(share * file.seek(0, 2))
        file.seek(at)
        flipped = bytes(byte ^ 3 for byte in file.read(1))
        file.seek(at)
        file.write(flipped)
