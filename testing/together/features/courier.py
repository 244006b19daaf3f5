"""A stick is carried to a gateway and back, as docs/OPERATIONS.md says."""

from ..story import Failure, only_if
from .acts import write_something
from .feature import Feature, step

# OPERATIONS.md: with its node stopped, a gateway exports the rest, and says this.
NOT_LOOKED = (
    "! The file is good to carry, but the watched folder was not looked at, since the node is not running. "
    "To send what is new there, start the node and export again."
)


class Courier(Feature):
    draws = ["export --up-to", "import --timeout"]

    @step(1.5)
    def the_radio_breaks(self, dice):
        self.mesh.impair_link(self.mesh.pick_gateway(dice), "down")

    @step(3)
    def visit(self, dice):
        mesh, gateway = self.mesh, self.mesh.pick_gateway(dice, without=["full card", "over allowance", "rot"])
        only_if(mesh.has_three_archives)
        if dice.random() < 0.7:
            mesh.impair_link(gateway, "down")
            write_something(mesh, gateway, dice)
        carrier, outward, homeward = dice.choice(mesh.analysts), mesh.scratch("outward"), mesh.scratch("homeward")
        self._bring(carrier, outward, gateway)
        bound = ["--up-to", "100kB"] if dice.random() < 0.2 else []
        reply = gateway.ask("export", homeward, *bound)
        is_all_but_a_look = not gateway.is_running and (reply.code, reply.error) == (3, NOT_LOOKED)
        if reply.code and not is_all_but_a_look:
            raise Failure("export failed", f"on {gateway.name}: {reply.error}")
        if dice.random() < 0.1:
            mesh.tell("the stick is lost", depth=2)
            return
        carrier.must("import", homeward, "--timeout", "20s")
        if not bound:
            for write in gateway.disk.outbox:
                write.is_replicated = True
        if dice.random() < 0.5:
            self._bring(carrier, mesh.scratch("receipts"), gateway)

    def _bring(self, carrier, stick, gateway):
        self.mesh.sync(carrier)
        carrier.must("export", stick)
        gateway.must("import", stick)
