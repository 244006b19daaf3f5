"""`put` of a folder that holds the node's own folder, such as a home folder, publishes the machine's secret keys for
ever.

The node's folder is by default ~/.local/share/blindmesh. `put ~` saves its `identity` with no word of warning, though
`--watch` refuses such a folder. Nothing can be erased. Here a colleague who may only read fetches the admin's files,
and removes a gateway with them. That breaks P72 ("a machine's keys never leave it"). Right: `put` leaves out the node's
own folder, or refuses. The control puts only the folder of notes.
"""

# Play: 10 s, race

from _user import *

mesh()
enrol("analyst", ["ben"])
bm("ada", "sync")
home, ada = ROOT / "home", "home/.local/share/blindmesh"
(home / "notes").mkdir(parents=True)
(home / "notes/rating.csv").write_text("1,2\n")
(ROOT / ada).parent.mkdir(parents=True)
time.sleep(1)
(ROOT / "ada").rename(ROOT / ada)

saved = bm(ada, "put", "--wait", home if FAULT else home / "notes", check=not FAULT)
keys = [name for name in names("ada/", "ben") if "/identity/" in name]
if not keys:
    verdict(False, f"put exits {saved.returncode}, and no key is listed")
bm("ben", "get", "-r", "ada/", "-o", ROOT / "copy")
need(bm("ben", "remove", "gauge", "--not-stolen", "--unclosed", "--yes", check=False).returncode, "ben is an admin")
removal = bm(f"copy/ada/{ada}", "remove", "gauge", "--not-stolen", "--unclosed", "--yes", check=False)
verdict(
    True,
    f"put exits {saved.returncode}, and another laptop reads {len(keys)} files of the admin's identity; "
    f"with them `remove` exits {removal.returncode}, and an archive counts {status('a1')['roster']['removed']} removed",
)
