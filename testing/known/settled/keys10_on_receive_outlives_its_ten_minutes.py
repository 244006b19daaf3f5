"""An `on-receive` command that hangs is not ended after ten minutes: only its shell is killed.

The command is a loader, as in ORDERS.md, that waits for a logger which never answers. The gateway's clock runs 60 times
as fast (faketime). After ten minutes `orders` says that the command "was killed". The loader still runs.

That breaks "`on-receive` runs once for each file ... for at most ten minutes". It would be right to end all the
command's processes. With --control the line begins with `exec`, so that the shell is the loader.
"""

# Play: 20 s, race

from _keys import *

ada, archives = mesh()
gauge = enrol(ada, "gateway", [Node("gauge")])
loader, pids = ROOT / "load-logger", ROOT / "pids"
os.mkfifo(ROOT / "serial")
loader.write_text(f"#!/bin/sh\necho $$ >> {pids}\nread answer < {ROOT}/serial\n")
loader.chmod(0o755)
gauge.configure(f"""on-receive = '{"" if FAULT else "exec "}{loader} "$BLINDMESH_FILE"'""")
gauge("sync")


def running():
    all = pids.read_text().split() if pids.exists() else []
    return [
        int(it) for it in all if Path(f"/proc/{it}").exists() and str(loader) in Path(f"/proc/{it}/cmdline").read_text()
    ]


atexit.register(lambda: [os.kill(pid, signal.SIGKILL) for pid in running()])
library = subprocess.run(
    ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], capture_output=True, text=True, check=True
).stdout.strip()
os.environ.update(LD_PRELOAD=library, FAKETIME="+0 x60")
gauge.start()
del os.environ["LD_PRELOAD"], os.environ["FAKETIME"]
(ROOT / "logger.cr1").write_text("BeginProg")
ada("send", "gauge", ROOT / "logger.cr1")
gauge("sync", ok=False, may_hang=True, limit=3)
assert within(70, running)
assert within(60, lambda: gauge.j("orders")[0]["state"] == "failed")
time.sleep(5)
verdict(
    running(),
    f"the order says {gauge.j('orders')[0]['why']!r}, and five minutes later {len(running())} loader still runs",
)
