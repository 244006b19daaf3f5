"""Among archives whose lines are slow to answer, `put --wait` does not end while its gateway goes on saving other files.

All nine archives are up, each 0.2 to 0.6 s away. The gateway saves eight files a second, and its uploads keep up with that.
Right: it is confirmed within a minute, as it is within seconds when the gateway saves nothing else (P3, P113, Q100).
With --control nothing else is saved.
"""
# Play: 120 s, race
import os
import random
import subprocess
import threading
import time

from testing.fleet.links import Pace
from testing.fleet.streams import StreamLinks

from ..mesh import Mesh, alerts
from ..outcome import FAULT, verdict, within

links = StreamLinks()
with Mesh() as mesh:
    archives = []
    for number in range(9):
        mesh.host = links.add(name := f"archive-{number}")
        archives += mesh.enrol("archive", [name], "--sync-timeout", "0s")
        archives[-1].configure(f'proxy = "{links.settings(name)["proxy"]}"')
    [gauge], mesh.archives = mesh.enrol("gateway", ["gauge"], "--sync-timeout", "0s"), archives
    for node in archives:
        node.start()
    gauge.start("--priority-high", "alarm")
    mesh.settle()
    gauge.put("first.txt", b"first", "--wait")
    for number, archive in enumerate(archives):
        links.slow(archive.name, Pace(None, 0.4 * (0.5 + number / 8)))

    is_over = threading.Event()

    def write():
        while FAULT and not is_over.wait(0.1):
            gauge.put(random.choice(["level", "level", "alarm"]), os.urandom(random.choice([20] * 5 + [70_000])))
    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    time.sleep(10)
    began, readable_after = time.monotonic(), None
    with gauge.spawn("put", "--wait", "--name", "waited", "-", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as wait:
        wait.stdin.close()
        while wait.poll() is None and time.monotonic() < began + 60:
            if readable_after is None and mesh.admin.lines("ls", "--names", "gauge/waited", check=False):
                readable_after = round(time.monotonic() - began)
            time.sleep(1)
        code, took, unreplicated = wait.poll(), round(time.monotonic() - began), gauge.status()["objects"]["unreplicated"]
        is_over.set()
        writer.join()
        within(40, lambda: wait.poll() is not None)
        print(f"with no more writes, the wait has the exit code {wait.poll()} after {time.monotonic() - began:.0f} s in all")
        wait.kill()
    why = f"exit {code} after {took} s, with {unreplicated} objects unreplicated and the alerts {alerts(gauge)}; a reader listed it after {readable_after} s"
    links.close()
    verdict(code == 0, why, is_race=True)
