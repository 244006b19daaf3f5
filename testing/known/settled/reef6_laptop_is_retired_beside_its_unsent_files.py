"""A laptop is retired with `--not-stolen` while a file that was `put` there is still on its way, and nothing says so.

The plan counts "0 objects trusted, 0 suspect", and the command exits 0, even when it is typed on that very laptop. The file
never arrives, since archives refuse the laptop, and no listing, warning or alert tells of it. For a gateway this is refused
(oper13), and the plan warns against wiping it (tide12). It breaks B16 and P6.

The cause: `Admin::unsent_of` and `may_have_unsent` (node/src/admin/remove.rs) look only at `gateways_among` those that go.
The check of yard5 counts only what is listed, and so misses the laptop's own outbox.

Right: the removal is refused, or its plan tells of the file. It is refused once the file has arrived (--control).
"""

# Play: 20 s, steady

from _ops import *

ada, A = mesh(3)
[ben] = enrol(ada, "analyst", [Node("ben")], "--admin")
ada("sync"), ben("sync")
(ben.dir / "config.toml").write_text('rate-limit = "50kB"\n' if FAULT else "")
ben.put("survey.tif", os.urandom(5_000_000), *([] if FAULT else ["--wait"]))

removal = ben("remove", "ben", "--not-stolen", "--yes", ok=False)
ben("sync", "--timeout", "10s", ok=False)
read = ada("get", "ben/survey.tif", ok=False)
is_silent = removal.rc == 0 and "unsent" not in removal.err
verdict(is_silent and read.rc, f"remove: {removal.said}; get exits {read.rc}: {read.err}")
