"""A gateway reports five held-back files, and then all the archives are restarted together.

`remove --not-stolen` must still refuse to retire it. In the control no archive restarts.
"""

# Play: 10 s, steady

from _ops import *

ada, A = mesh(3)
[weir] = enrol(ada, "gateway", [Node("weir", "--hold-back", "*.mp4")])
ada("sync"), weir.start(), weir.put("level.csv", b"1.42\n")
for n in range(5):
    weir.put(f"flood-{n}.mp4", os.urandom(200_000))
weir("sync", "--allow-held-back"), weir.stop()
assert within(20, lambda: "5 unsent" in ada("remove", "weir", "--not-stolen", "--dry-run", ok=False).err)

if FAULT:
    [a.stop() for a in A], [a.start() for a in A], [a("sync") for a in A]
done = ada("remove", "weir", "--not-stolen", "--unclosed", "--yes", ok=False)
print(done.said)
read = ada.mirror()
is_told = done.rc != 0 and "5 unsent" in done.err
verdict(not is_told, f"get -r exits {read.rc} with {len(read.files)} of 6 saved files; the admin was told: {is_told}")
