"""A new gateway sends its first backlog over a radio, and is killed just as the last of it is replicated, while its slow card is
flushing. All three archives hold all of it, it is announced, and it reads. But from then on every `sync` and every `put --wait`
waits for 45 s and exits 3 with "too few archives are in reach to announce it", whatever is restarted or written off. There is no
alert. That breaks B14, P3, P4, P26 and P98.

Right: the next `sync` exits 0, as it does if the gateway is stopped cleanly (--control).
"""

# Play: 130 s, race

import os
import signal
import time

from testing.fleet.links import Line
from testing.fleet.samples import tar

from ..mesh import RadioMesh, alerts, preload
from ..outcome import FAULT, setup, verdict

# Each flush takes 300 ms, as on a cheap card. That only widens the moment.
SLOW_CARD = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
static int slowly(const char *name, int file) {
    int result = ((int (*)(int))dlsym(RTLD_NEXT, name))(file);
    usleep(300000);
    return result;
}
int fsync(int file) { return slowly("fsync", file); }
int fdatasync(int file) { return slowly("fdatasync", file); }
"""

with RadioMesh(Line(up_kbit=1000, down_kbit=8000, round_trip_ms=200)) as mesh:
    (gauge,) = mesh.usual()
    mesh.links.cut("radio", ["field"], None, "reset")
    files = {f"reading-{number}": os.urandom(4000) for number in range(100)}
    gauge.call("put", "--tar", "-", data=tar(files))
    gauge.env = preload(mesh, SLOW_CARD)
    gauge.start()
    gauge.env = {}
    # The link-up hook nudges it, and the link is there a moment later.
    gauge.call("sync", "--timeout", "0s", check=False)
    time.sleep(1)
    mesh.links.mend("radio")
    gauge.call("sync", "--timeout", "0s", check=False)

    def copied_bytes():
        return sum(segment.stat().st_size for segment in gauge.dir.glob("data/segments/*"))

    # The gateway's own copy of the last batch has been written, and the commit has yet to end.
    deadline = time.monotonic() + 120
    while copied_bytes() < 400_000 or gauge.status()["objects"]["unreplicated"]:
        setup(time.monotonic() < deadline, "the backlog does not drain")
        time.sleep(0.02)
    gauge.stop(signal.SIGKILL if FAULT else signal.SIGTERM)

    for name in "reading-0", "reading-99":
        mesh.until_reads(f"gauge/{name}", files[name])
    gauge.start()
    first = gauge.call("sync", check=False)
    if first.returncode:
        gauge.call("write-off", "--yes", check=False)
        gauge.restart()
    later = gauge.call("put", "--wait", "--name", "later", "-", data=b"1.42", check=False)
    verdict(
        first.returncode == later.returncode == 0,
        f"sync exits {first.returncode}: {first.stderr.decode()!r}. After a write-off and a restart, put --wait of another "
        f"file exits {later.returncode}. Alerts: {alerts(gauge)}",
        is_race=True,
    )
