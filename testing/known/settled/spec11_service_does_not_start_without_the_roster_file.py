"""A gateway's card loses the file `identity/roster`, as when fsck clears a bad inode. The program is built to survive
that: started by hand, it runs, sends and writes the file again. But the Debian unit has `ConditionPathExists=` on that
very file, so systemd skips the service at every boot, which is no failure and is not retried. The gateway saves and
sends nothing until somebody goes there.

That breaks a promise: a machine starts unless its keys and their spare are both damaged.

Right: the unit's conditions hold for a folder that the program can run. They are judged by `systemd-analyze condition`,
and no service is started. $BLINDMESH_UNIT is the unit's file. With --control the file is not lost.
"""

# Play: 5 s, race

from _mesh import *

unit = Path(os.environ.get("BLINDMESH_UNIT", "packaging/debian/blindmesh.service"))
if not unit.exists() or not shutil.which("systemd-analyze"):
    sys.exit(print("it needs the unit's file and systemd-analyze") or 2)
mesh()
bm("gauge", "put", "--wait", "--name", "first.csv", "-", data=b"1\n")
bm("gauge", "put", "--name", "second.csv", "-", data=b"2\n")
if FAULT:
    (ROOT / "gauge/identity/roster").unlink()
conditions = [
    line.replace("/var/lib/blindmesh", str(ROOT / "gauge"))
    for line in unit.read_text().splitlines()
    if line.startswith(("Condition", "Assert"))
]
would_start = (
    not conditions or subprocess.run(["systemd-analyze", "condition", *conditions], capture_output=True).returncode == 0
)
start("gauge")
works = (
    RUNNING["gauge"].poll() is None
    and not bm("gauge", "sync", "--timeout", "30s", check=False).returncode
    and bm("ada", "get", "gauge/second.csv", check=False).stdout == b"2\n"
)
verdict(
    not (would_start and works),
    f"systemd would start the service: {would_start}; started by hand, it sends its data: {works}",
)
