"""A gateway's last courier's file says that it has more unsent files than that file carried.

`remove --not-stolen` must refuse to retire it. In the control the courier carries everything, and it is retired.
"""

# Play: 5 s, steady

from _ops import *

ada, A = mesh(3)
[weir] = enrol(ada, "gateway", [Node("weir")])
ada("sync"), weir("sync")
for n in range(6):
    weir.put(f"flood-{n}.jpg", os.urandom(2_000_000))

ada("sync"), ada("export", ROOT / "outward"), weir("import", ROOT / "outward")
steps = [
    weir("export", ROOT / "homeward", "--offline", *(["--up-to", "3MB"] if FAULT else [])),
    ada("import", ROOT / "homeward"),
]
ada("sync")
steps.append(done := ada("remove", "weir", "--not-stolen", "--unclosed", "--yes", ok=False))
print(*(step.said for step in steps), sep="\n")
read = ada.mirror()
is_told = done.rc != 0 and "unsent objects" in done.err
assert FAULT or done.rc == 0
verdict(
    len(read.files) < 6 and not is_told,
    f"get -r exits {read.rc} with {len(read.files)} of 6 saved files; `remove` or the read told of the rest: {is_told}",
)
