"""`remove --not-stolen` retires a gateway that has the only copy of saved files, and nothing in the office says so,
then or later.

The archives know that the files wait. The gateway's `sync` then advises to "enrol it again in an empty folder", and not
to `export`, which would still work. It is kin of user4 and user18. A refusal, or a word of what waits in the plan, is a
right answer.
"""

# Play: 15 s, race

import re

from _ops import *

ada, A = mesh(3)
[gauge] = enrol(ada, "gateway", [Node("gauge", *(["--hold-back", "*.mp4"] if FAULT else []))])
ada("sync"), gauge.start()
gauge.put("level.csv", b"1.42\n")
for n in range(5):
    gauge.put(f"flood-{n}.mp4", os.urandom(200_000))
gauge("sync", "--allow-held-back")
print(
    "the archives know of",
    [(a.j("stations")[0].get("report") or {}).get("waiting_objects") for a in A],
    "objects that wait",
)
done = ada("remove", "gauge", "--not-stolen", "--unclosed", "--yes", ok=False)
print(done.said), print(gauge("sync", ok=False, limit=20, may_hang=True).err)
read = ada.mirror()
is_told = (
    done.rc
    or re.search(r"unsent|not (yet )?(been )?(sent|replicated)|held back|wait", done.err)
    or read.rc
    or read.err
    or A[0].alerts()
)
verdict(
    len(read.files) < 6 and not is_told,
    f"get -r exits {read.rc} with {len(read.files)} of 6 saved files; the office was told: {bool(is_told)}",
)
