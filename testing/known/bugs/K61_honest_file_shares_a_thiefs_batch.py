"""A gateway is stolen with an honest file unsent, and the thief's forgery goes in the same batch. Trust ends only between
batches, so no removal can trust the one without the other. It breaks P82 and P83.

Right: `--trust-through` the honest file leaves just that readable, as it does if it had been sent first (--control).
"""

# Play: 10 s, steady

from _known import *

mesh = Mesh()
radio = Firewall([mesh.gauge], mesh.A)
mesh.gauge.start().put("first.txt", b"true", "--wait")
radio.allow([] if FAULT else mesh.A)
honest = mesh.gauge.put("level.txt", b"true", *["--wait"] * (not FAULT))
mesh.gauge.put("forged.txt", b"false")
radio.allow(mesh.A)
until(lambda: mesh.gauge.may("sync").rc == 0, "the backlog does not arrive")
removal = mesh.ada.may("remove", "gauge", "--trust-through", honest, "--yes")
true, false = (mesh.ada.may("get", f"gauge/{name}.txt") for name in ("level", "forged"))
verdict(
    true.rc or not false.rc,
    f"remove exits {removal.rc}: {removal.err[-300:]!r}; the reads exit {true.rc} and {false.rc}",
)
