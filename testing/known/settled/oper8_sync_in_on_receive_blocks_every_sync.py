"""If the `on-receive` command runs `blindmesh sync`, that and every other `sync` of the gateway hang, and later files
wait.

A sync waits for the command, which waits for the sync, until the command is killed after ten minutes.
"""

# Play: 35 s, race

from _ops import *

ada, A = mesh(3)
[gauge] = enrol(ada, "gateway", [Node("gauge")])
ada("sync")
own = f"{BIN} --dir {gauge.dir}"
line = f"echo loaded | {own} put --name loader.log - && {own + ' sync' if FAULT else 'true'} && touch {ROOT}/done"
(gauge.dir / "config.toml").write_text(f"on-receive = '{line}'\n")
gauge.start()("sync")
(ROOT / "logger.cr1").write_text("BeginProg\n")
ada("send", "gauge", ROOT / "logger.cr1")
synced = gauge("sync", ok=False, limit=25, may_hang=True)
has_ended = within(5, (ROOT / "done").exists)
verdict(
    synced.rc == HUNG or not has_ended,
    f"sync exits {synced.rc} (124 is no end in 25 s); the command has ended: {has_ended}",
)
