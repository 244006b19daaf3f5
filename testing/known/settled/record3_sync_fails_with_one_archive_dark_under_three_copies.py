"""With `copies 3`, `sync` exits 3 and says that too few archives are in reach, though seven of eight answer.

One of a write's three holders falls silent just after it has signed for it. The announcement needs three live holders,
and the gateway's archive gives up after 8 s, before any other archive has made the copy again.

That breaks the rule that `put --wait` succeeds with 2 of 7 dark, the rule that a gateway never waits for a keeper that
is down and P14. Right: each `sync` exits 0. With --control the archive that falls silent holds none of the data. With
--six there are six copies, and it shows less often.
"""

# Play: 45 s, race

from _mesh import *

names = mesh(archives=8, room="1TB")
bm("ada", "copies", 6 if "--six" in sys.argv else 3, "--yes")
start("gauge")
bm("gauge", "sync")
outcomes = []
for turn in range(4):
    command = [PROGRAM, "--dir", ROOT / "gauge", "events", "--json", "--no-announced"]
    events = RUNNING["events"] = subprocess.Popen(command, stdout=subprocess.PIPE)
    events.stdout.readline()
    for n in range(3):
        bm("gauge", "put", "--name", f"{turn}-{n}", "-", data=os.urandom(100))
        holders = next(event["holders"] for event in map(json.loads, events.stdout) if event["event"] == "replicated")
    dead = holders[turn % 3] if FAULT else next(name for name in names if name not in holders)
    RUNNING[dead].send_signal(signal.SIGSTOP)
    stop("events")
    began, sync = time.monotonic(), bm("gauge", "sync", "--timeout", "60s", check=False)
    outcomes.append((sync.returncode, round(time.monotonic() - began, 1)))
    RUNNING[dead].send_signal(signal.SIGCONT)
    time.sleep(3)
verdict(
    any(code for code, _ in outcomes), f"with one archive of eight dark, each sync's exit code and seconds: {outcomes}"
)
