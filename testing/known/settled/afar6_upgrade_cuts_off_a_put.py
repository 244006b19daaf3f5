"""A logger is piping its readings into `put` when the gateway starts again to try a release.

The `put` fails, and what it had read is lost. Right: those readings arrive.
"""

# Play: 25 s, steady

from subprocess import PIPE

from ..mesh import Mesh
from ..outcome import FAULT, verdict, within
from ..releases import Vault

with Mesh() as mesh:
    [gauge] = mesh.usual()
    vault = Vault(mesh, [gauge])
    gauge.start()
    rows = b"12:00,1.42\n" * 100_000
    put = gauge.spawn("put", "--name", "level.csv", "-", stdin=PIPE, stdout=PIPE, stderr=PIPE)
    # This is more than a pipe holds, so the command has begun once it returns.
    put.stdin.write(rows)
    put.stdin.flush()
    if FAULT:
        vault.roll_out()
        within(60, lambda: vault.standing(gauge) == ("running", 1))
    _, errors = put.communicate(b"12:01,1.43\n")
    verdict(put.returncode == 0, f"put exits with {put.returncode}: {errors.decode()}", is_race=True)
