"""A file that is listed in `priority-normal` still waits for next month, if its last version waits for the reserve.

`budget_kept` stands, so the operator lists the station's database in `priority-normal`, and it is saved again. It goes
into the bulky log, as does every later version, though 2 MB of the budget are left and it has 200 kB. Another file of
that pattern and size is sent at once. That breaks Q132 and Q128.

The cause: `Upload::of` (node/src/save/upload.rs) gives a subject the priority that it would have if it were small. So
`would_change_logs` in `Memos::may_rest_on` sees `Normal` on both sides, though the base is in the low log, and
`Upload::seal` has the delta follow it there.

Right: the file is sent, as it is if the new version shares nothing with the old (--control).
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
gauge, old = mesh.gauge, os.urandom(200_000)
gauge.configure('monthly-budget = "10MB"')
gauge.watch(mesh.logger)
for n in range(9):
    gauge.put(f"photo{n}.jpg", os.urandom(1_000_000))
until(lambda: "budget_kept" in gauge.alerts(), "the reserve is not reached")
gauge.deliver(mesh.logger / "readings.db", old)
gauge.configure('priority-normal = ["*.db"]')
gauge.watch(mesh.logger)
gauge.put("other.db", os.urandom(200_000), "--wait")
new = b"a new reading" + (old if FAULT else os.urandom(200_000))
gauge.deliver(mesh.logger / "readings.db", new)
is_read = within(30, lambda: mesh.ada.may("get", "gauge/readings.db").out == new)
verdict(not is_read, f"`get`: {said(mesh.ada.may('get', 'gauge/readings.db'))}")
