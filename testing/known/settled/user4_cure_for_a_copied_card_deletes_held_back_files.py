"""The cure for `cloned` deletes the only copy of every held-back file, and afterwards nothing says that any was lost.

The alert and the handbook ("Nothing is lost") say: run `sync` on one copy, and once that has succeeded, delete its
folder. `sync` succeeds beside held-back files, with a remark. After the three steps `status --check` says "Nothing is
wrong", `ls` gives no warning, and the video that `put` had confirmed is "not found". That breaks B16. Right: the cure
tells of `export`, or `sync` does not succeed there, or the file arrives. The control holds nothing back.
"""

# Play: 10 s, race

from _user import *

mesh()
if FAULT:
    (ROOT / "gauge/config.toml").write_text('hold-back = ["*.mp4"]\n')
here, other = copy_card()
video = os.urandom(200_000)
put(other, "flood.mp4", video)
cure = alerts(here)["cloned"]["cure"]
if any(word in cure for word in ("export", "held", "courier", "unreplicated")):
    verdict(False, "the cure provides for held-back files")
if bm(other, "sync", "--timeout", "30s", check=not FAULT).returncode:
    verdict(False, "sync does not succeed on the copy that has the only video")
stop(other)
shutil.rmtree(ROOT / other)
bm(here, "sync")
bm(here, "write-off")
bm(here, "sync")
within(10, lambda: not alerts("a1"))
read = bm("ada", "get", "gauge/flood.mp4", check=False)
verdict(
    read.stdout != video,
    f"get exits {read.returncode}, and says {read.stderr[:45]}; the archive's alerts are {list(alerts('a1'))}",
)
