"""A laptop reads a file over real packets at 64 kbit/s, with a queue of 4 s. A heartbeat comes too late behind that
read, and the laptop calls a healthy archive dark. That breaks "a healthy mesh raises no alarm".

Right: it raises no `holders_dark`.
"""

import os
import subprocess

from ..links import Link, endpoint
from ..mesh import Mesh, alerts
from ..outcome import FAULT, skip_unless, verdict, within


def shape(command):
    skip_unless(subprocess.run(command.split()).returncode == 0, f"this kernel refuses `{command}`")


with Mesh() as mesh:
    (gauge,), ada, line = mesh.usual(archives=12), mesh.admin, Link()
    gauge.put("photo.jpg", os.urandom(1_000_000), "--wait")
    line.guard(ada)
    ada.start()
    ada.call("sync")

    # The proxy only gives the laptop's packets a port to be known by.
    port = endpoint(line.url)[1]
    shape("ip link set lo mtu 1500 gso_max_size 1500")
    shape("tc qdisc add dev lo root handle 1: htb")
    for way, end in (("1:1", "sport"), ("1:2", "dport")):
        shape(f"tc class add dev lo parent 1: classid {way} htb rate 1gbit quantum 1500")
        shape(f"tc qdisc add dev lo parent {way} tbf rate 64kbit burst 1600 latency 4s")
        shape(f"tc filter add dev lo parent 1: protocol ip u32 match ip {end} {port} 0xffff flowid {way}")
    if FAULT:
        subprocess.Popen(ada.command("get", "gauge/photo.jpg"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    verdict(not within(60, lambda: "holders_dark" in alerts(ada)), "it calls a healthy archive dark", is_race=True)
