"""A job runs `put --wait` for each reading while the link is down. Each takes 85 kB and two descriptors of the node.

The node passes its 32 MiB at about 190 of them. With 1,024 descriptors, about 500 wedge it: a plain `put` hangs, and it
cannot dial when the archives return. With --stopped no node is running, and the commands share one that stands in.
Right: saving goes on within the bound, and every wait ends well. With --control nothing waits.
"""

# Play: 40 s, steady

import re
import resource
import subprocess
import sys
import time
from pathlib import Path

from ..mesh import Mesh
from ..outcome import FAULT, PATIENCE_S, expect, verdict, within

JOBS = 550

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    if "--stopped" not in sys.argv:
        gauge.start()
    gauge.put("first", b"1", "--wait")
    for archive in mesh.archives:
        archive.stop()
    (mesh.root / "row").write_text("1.42\n")
    jobs = []
    for number in range(JOBS):
        words = ["put", *["--wait"] * FAULT, "--name", number, mesh.root / "row"]
        jobs.append(gauge.spawn(*words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        time.sleep(0.01)
    expect(gauge.run("put", "--name", "plain", "-", data=b"1", limit_s=120).returncode == 0, "a plain put hangs")
    expect(within(PATIENCE_S, lambda: gauge.status()["objects"]["unreplicated"] == JOBS + 1), "not all are saved")
    for archive in mesh.archives:
        archive.start()
    expect(gauge.run("sync", limit_s=PATIENCE_S).returncode == 0, "with the archives back, sync fails")
    within(PATIENCE_S, lambda: None not in [job.poll() for job in jobs])
    expect({job.poll() for job in jobs} == {0}, f"the waits end with { {job.poll() for job in jobs} }")
    status = Path(f"/proc/{gauge.process.pid}/status").read_text() if gauge.process else "VmHWM: 0"
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) / 1024
    print(f"The node has peaked at {peak_mib:.0f} MiB.")
    verdict(peak_mib <= 32, f"the node has peaked at {peak_mib:.0f} MiB")
