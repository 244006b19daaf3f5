"""A gateway with no link stops saving ALL its watched files, because what it remembers of one log no longer fits 512
bytes.

While the radio is down, one log is held back, then given a high priority, and then neither, with one bulky part. So it
has unsent parts at all four priorities. Its logger writes through a buffer, so it ends in mid-row. From then on no row
of ANY file is saved, on a healthy card with plenty of room. The rows of a second log, which is begun again each day,
are lost for good. `watch_unsaved` says only "write error".

That breaks P2 ("saving never waits for the network"), P58 ("every ended row of a watched file is saved at the next
look, arrives in the end") and P64 ("the rest goes on"). Right: every row arrives. With --control the log is never held
back.
"""

# Play: 35 s, race

from _client import log
from _mesh import *

mesh()
proxy, link = radio(20, 8_000_000)
flags = ("--watch", LOGGER, "--watch-interval", "200ms", "--proxy", proxy)
text = "".join(f"{row},{os.urandom(12).hex()}\n" for row in csv(0, 12_000).splitlines())
written = 0


def write(count):
    global written
    end = text.index("\n", written + count) - 5
    log("level.csv", text[written:end])
    written = end


start("gauge", *flags)
write(80_000)
log("rain.csv", csv(50_000, 5))
settle()
stop("gauge")
link("down")
for setting in ("--hold-back", "--priority-high")[not FAULT :]:
    start("gauge", *flags, setting, "level.csv")
    write(4096)
    time.sleep(1.5)
    stop("gauge")
write(500_000)
start("gauge", *flags)
for _ in range(6):
    time.sleep(0.7)
    write(4096)
time.sleep(1)

before, rain = status("gauge")["objects"]["unreplicated"], []
for day in range(3):
    for hour in range(3):
        rain += (new := csv(60_000 + 100 * day + 10 * hour, 10)).splitlines()
        log("rain.csv", new)
        write(4096)
        time.sleep(1)
    time.sleep(1)
    log("rain.csv", csv(70_000 + 10 * day, 2), "wb")
    time.sleep(1)
state = status("gauge")
saved, alerts = state["objects"]["unreplicated"] - before, state["alerts"]
link("up")
sync = bm("gauge", "sync", "--timeout", "40s", check=False)
time.sleep(2)
bm("gauge", "sync", "--timeout", "20s", check=False)
got, run = mirrored_rows("gauge/")
lost = len(set(rain) - set(got))
print("alerts with no link:", alerts)
verdict(
    lost,
    f"{saved} objects were saved in 75 looks with no link; afterwards sync exits {sync.returncode}, and get -r exits {run.returncode} "
    f"without {lost} of the other log's {len(rain)} rows; it said {run.stderr.decode()[-150:]!r}",
)
