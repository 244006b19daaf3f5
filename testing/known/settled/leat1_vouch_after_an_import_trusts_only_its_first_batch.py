"""`remove` says how to rescue a gateway's unsent files: "run `blindmesh export` there, and `import` and `vouch` here".
Done just so, `vouch` trusts only the first batch of the courier's file. It exits with 0, and the rest stays suspect, so
reads of those names exit with 3, and `recover read` leaves them out. A second `vouch` mends that.

`vouch` goes by what the laptop had heard before the command (`Facts::AsShown`, in cli/src/commands/admin/trust.rs), and
`Admin::known_tips` (node/src/admin/unread.rs) takes that from the archives' lists. `import` neither lists what it delivers
(`Deliverer::wait_until` in node/src/courier/deliver.rs) nor stays until the lists show it, and it is not announced.

That breaks P82 ("come back with `vouch`"). Right: `vouch` trusts all that this laptop has itself imported. With --control
the laptop syncs between the two commands.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
ada, gauge, outward, inward = mesh.ada, mesh.gauge, mesh.root / "outward", mesh.root / "inward"
gauge.configure('hold-back = ["*.mp4"]')
for day in range(5):
    gauge.put(f"day{day}.mp4", noise(3000))
gauge.put("level.txt", b"1.42", "--wait")
advice = ada("remove", "gauge", "--yes").err
assert "`import` and `vouch` here" in advice, advice
ada("export", outward)
gauge("import", outward)
gauge("export", inward, "--offline")
ada("import", inward)
if not FAULT:
    ada("sync")
vouched = ada("vouch", "gauge").out.decode().splitlines()[0]
files, run = mesh.files()
verdict(len(files) != 6, f"{vouched} Then get -r gives {len(files)} of 6 files, with exit {run.rc}")
