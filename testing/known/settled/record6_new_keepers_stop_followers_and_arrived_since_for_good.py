"""With shares, admitting archives stops `tail --follow`, `--arrived-since` and the librarian for good, in a healthy
mesh.

A mesh with six copies is given seven larger archives. They become a station's keepers, and "adding an archive moves no
data", so its old batches are on the old archives and its new ones on the new. Every archive is up, and `get -r` reads
it all. But `ls --arrived-since` and `librarian update` now exit 3, and `tail --follow --all` prints no row. Each says
that "the archives in reach did not hand over some of its data". Waiting, more writes and restarts do not end that.

That breaks P20's "healthy mesh". Right: all three work. With --control the larger archives are admitted before anything
is written.
"""

# Play: 80 s, race

from _mesh import *

mesh(archives=7, room="1TB")
bm("ada", "copies", "6", "--yes")
start("gauge", "--watch", LOGGER, "--watch-interval", "300ms")
start("ada")
written = []


def write():
    for _ in range(40):
        written.append(csv(len(written), 1))
        with open(LOGGER / "level.csv", "a") as file:
            file.write(written[-1])
        settle(0)


def grow():
    larger = [f"b{n}" for n in range(7)]
    enrol("archive", larger, room="1000TB")
    for name in larger:
        start(name)
    for name in larger:
        bm(name, "sync")
    time.sleep(5)


for step in (write, grow, write) if FAULT else (grow, write, write):
    step()
time.sleep(10)
rows, get = mirrored_rows("gauge/")
if get.returncode or len(rows) != len(written):
    print("set-up failed: get -r does not give every row")
    sys.exit(2)

with open(ROOT / "rows", "wb") as out:
    command = [PROGRAM, "--dir", ROOT / "ada", "tail", "--follow", "--all", "gauge/"]
    RUNNING["tail"] = subprocess.Popen(command, stdout=out, stderr=subprocess.DEVNULL)
followed = lambda: len((ROOT / "rows").read_bytes().splitlines())
within(25, lambda: followed() >= len(written))
listing = bm("ada", "ls", "gauge/", "--arrived-since", "1d", check=False)
bm("ada", "librarian", "appoint", "ada")
update = bm("ada", "librarian", "update", check=False)
verdict(
    followed() < len(written) or listing.returncode or update.returncode,
    f"the follower printed {followed()} of {len(written)} rows, ls --arrived-since exited {listing.returncode}, and "
    f"librarian update {update.returncode}: {(listing.stderr + update.stderr).decode()[:260]!r}",
)
