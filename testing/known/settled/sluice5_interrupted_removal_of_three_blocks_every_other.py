"""After an interrupted removal of three archives, another admin can remove no archive, and the error's advice is refused too.

Nine archives each keep everything. One admin's `remove a0 a1 a2` is killed after its notice, and she goes away with her laptop.
Another admin wants to remove a dead archive, and runs `drain --undo` as he is told. His removal is refused all the same: "the
mesh could not spare these too ... Or remove a1 first". Five archives would be left, with five copies of everything. And
`remove a1` is refused in the same words, which name another of the three. It breaks P76 and P114.

The cause: `Admin::check_beside_doubts` (node/src/admin/turns.rs) refuses whenever the archives that leave and those in doubt
are three or more together, however many the mesh could spare. Its error names only the first of those in doubt.

Right: the removal succeeds, as it does if the first command had named one archive (--control). Or the error names all that must
be removed together, and that command succeeds.
"""

# Play: 25 s, race

import re

from _ops import *

ada, A = mesh(9)
[ben] = enrol(ada, "analyst", [Node("ben")], "--admin")
ada.put("notes.txt", b"1\n", "--wait"), ben("sync")
is_any_out = lambda: any(it["removed"] for it in ada.j("members"))

# The command is killed as soon as the roster has grown by its notice.
roster, names = ada.dir / "identity/roster", ["a0", "a1", "a2"] if FAULT else ["a0"]
size = roster.stat().st_size
command = sp.Popen([BIN, "--dir", ada.dir, "remove", *names, "--not-stolen", "--yes"], stderr=sp.DEVNULL)
while roster.stat().st_size == size and command.poll() is None:
    pass
command.kill(), command.wait(), ada("sync")
assert not is_any_out(), "the command was killed too late"
A[5].stop(9)

retire = lambda *names: ben("remove", *names, "--not-stolen", "--yes", ok=False)
assert "--undo" in retire("a5").err, "no notice stands"
ben("drain", "a0", "--undo")
removal = retire("a5")
if advice := re.search(r"Or remove (.*) first", removal.err):
    removal = retire(*re.findall(r"a\d", advice[1]))
verdict(removal.rc, f"the last removal exits {removal.rc}: {removal.err.splitlines()[-1]}")
