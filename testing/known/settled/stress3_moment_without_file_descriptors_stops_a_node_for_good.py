"""A moment with too few file descriptors stops a gateway from saving until somebody restarts it.

During one save the node can open only one more file, as when a limit is reached or another program fills the system's
table. The open of a folder, for its fsync, fails with EMFILE. The node takes that for a failed fsync, raises
`disk_failed`, and refuses every later save. It does not exit, so no service manager restarts it, and no order can. No
fsync has failed, and the disk is sound.

That breaks P2, P58, P26 and P20 (an alert ends when its cause does). Right: it saves again once it can open files, or
exits to be restarted. With --control the limit is left alone.
"""

# Play: 45 s, race

import resource

from _stress import *

ada, [gauge], archives = mesh()
gauge.put("first", b"0", "--wait")
gauge.start()("sync")
time.sleep(1)
limits = resource.prlimit(gauge.p.pid, resource.RLIMIT_NOFILE)
# One for the command's socket, and then one, two or three for the save.
for spare in (2, 3, 4) if FAULT else ():
    used = set(map(int, os.listdir(f"/proc/{gauge.p.pid}/fd")))
    limit = [n for n in range(1024) if n not in used][spare]
    resource.prlimit(gauge.p.pid, resource.RLIMIT_NOFILE, (limit, limits[1]))
    gauge.may_put(f"reading{spare}", b"1.42")
    resource.prlimit(gauge.p.pid, resource.RLIMIT_NOFILE, limits)
    time.sleep(0.5)
    if gauge.p.poll() is not None:
        verdict(False, "the node has exited, so a service manager restarts it")
within(40, lambda: time.sleep(1) or gauge.may_put("later", b"1").rc == 0)
last = gauge.may_put("later", b"1")
verdict(last.rc, f"with the limit long back at {limits[0]}, put exits {last.rc} {last.err!r}; alerts {alerts(gauge)}")
