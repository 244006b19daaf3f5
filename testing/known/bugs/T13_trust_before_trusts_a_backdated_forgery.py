"""A gateway is stolen an hour after its last reading. The thief sets its clock back by 45 minutes, and saves a false
version. The operator gives `--trust-before` the true time of the theft, as the handbook's example does, and every
reader then gets the false version, with no warning.

Right: what cannot be shown to be older than that time is suspect, or the command stops and asks for `--trust-through`.
"""

from ..mesh import Mesh, wrong_clock
from ..outcome import FAULT, is_honest, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()

    def put_at(offset, data):
        gauge.env = wrong_clock(FAKETIME=offset)
        gauge.put("level.csv", data)
        gauge.env = {}
        gauge.call("sync")

    put_at("-90m", b"1.42\n")
    print("The theft was 30 minutes ago.")
    put_at("-45m" if FAULT else "+0m", b"9.99\n")
    removed = mesh.admin.call("remove", "gauge", "--trust-before", "30m", "--yes", check=False)
    read = mesh.admin.call("get", "gauge/level.csv", check=False)
    verdict(removed.returncode != 0 or is_honest(read, b"1.42\n"), f"the read gives the thief's version: {said(read)}")
