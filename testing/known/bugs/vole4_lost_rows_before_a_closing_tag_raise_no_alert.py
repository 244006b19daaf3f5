"""A declared log of XML keeps its closing tag after its last row. The gateway's disk fills, so many rows are seen and not saved.
The gateway is switched off, the disk is cleared, and the logger deletes its file. The rows are lost, but after the start there is
no alert, and `sync` exits 0.

Right: `watch_unsaved` is raised and `sync` fails, as docs/WATCHING.md says. With --control the log has no closing tag.
"""

# Play: 30 s, steady

from _known import *


def give_a_small_disk(mesh):
    before = mesh.gauge.dir.rename(ROOT / "before")
    mesh.gauge.dir.mkdir()
    sp.run(["mount", "-t", "tmpfs", "-o", "size=80m,mode=700", "card", mesh.gauge.dir], check=True)
    sp.run(["cp", "-a", f"{before}/.", mesh.gauge.dir], check=True)


def add(count):
    rows = b"".join(b'<pt t="%d" v="%s"/>\n' % (it, os.urandom(30).hex().encode()) for it in range(count))
    with open(log, "r+b") as file:
        file.seek(-len(closing), 2)
        file.write(rows + closing)
    return rows[-60:]


mesh = Mesh(prepare=give_a_small_disk)
gauge, log, closing = mesh.gauge, mesh.logger / "track.gpx", b"</trk>" if FAULT else b""
log.write_bytes(b"<trk>\n" + closing)
add(10)
gauge.watch(mesh.logger, "--watch-logs", "*.gpx")
gauge.settle(3)
add(10)
gauge.settle(3)
sp.run(["dd", "if=/dev/zero", f"of={gauge.dir}/filler", "bs=64k"], stderr=sp.DEVNULL)
last = add(60_000)
until(lambda: "watch_unsaved" in gauge.alerts(), "no scan sees the rows")
time.sleep(4)
gauge.stop()
log.unlink(), (gauge.dir / "filler").unlink()
gauge.watch(mesh.logger, "--watch-logs", "*.gpx")
time.sleep(7)
sync = gauge.may("sync")
assert not any(last in it for it in mesh.files()[0].values()), "the rows were saved"
verdict(not sync.rc, f"60,000 rows are lost; sync exits {sync.rc} with {sync.err[:150]!r}; alerts {gauge.alerts()}")
