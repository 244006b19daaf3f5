"""If a gateway's node has stopped, a courier's visit succeeds and leaves the logger's new rows behind. `export` exits 0
with no word of the watched folder, and neither `import` nor any alert at home says that the node is not running.

`sync` exits 3 in the same state. On a station with no link, `export` is the only command that the handbook has the
visitor run, so the logger goes unwatched until another visit. That breaks P98 and P64.

Cause: `Pack::serve` in cli/src/commands/courier.rs and `Courier::export` in node/src/courier/export.rs only gather what
the saver has. They ask the watcher for no look, and a temporary node has none.

It would be right to look first, or to say that it could not. In the control the node runs.
"""

# Play: 5 s, steady

from _ops import *

ada, A = mesh(3)
[weir] = enrol(ada, "gateway", [Node("weir", *NO_LINK)])
(weir.dir / "config.toml").write_text(f'watch = "{LOGGER}"\nwatch-interval = "200ms"\nwatch-gather-for = "0s"\n')
ada("sync"), append(LOGGER / "level.csv", rows(0, 50)), weir.start()
assert within(20, lambda: weir.status()["objects"]["unreplicated"] >= 1)
if FAULT:
    weir.stop(9)
append(LOGGER / "level.csv", rows(50, 50))
assert FAULT or within(20, lambda: weir.status()["objects"]["unreplicated"] >= 2)

ada("export", ROOT / "outward"), weir("import", ROOT / "outward")
exported = weir("export", "--offline", ROOT / "homeward", ok=False)
print(exported.said), ada("import", ROOT / "homeward"), ada("sync")
arrived = ada("get", "weir/level.csv").out.count(b"\n")
is_told = exported.rc == 3
verdict(arrived < 100 and not is_told, f"{arrived} of 100 rows were carried; anybody was told: {is_told}")
