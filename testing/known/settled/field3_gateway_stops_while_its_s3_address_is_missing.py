"""A gateway serves S3 on a cable that only its logger shares. The cable is down at boot, so that address is not there.

`run` exits with 1 at each start, so nothing is sent. With --http it is the dashboard. With --name the address is a name
that does not resolve, and even `put` fails.
Right: it saves and sends, raises an alert, and takes the address once that is there. With --control it is from the start.
"""

# Play: 10 s, steady

import socket
import subprocess
import sys

from ..mesh import Mesh, alerts
from ..outcome import FAULT, expect, said, verdict, within

CABLE = "192.168.50.1"
HOST = "logger-cable.invalid" if "--name" in sys.argv else CABLE

with Mesh() as mesh:
    (gauge,), camera, hosts = mesh.usual(), mesh.folder("camera"), mesh.root / "hosts"
    hosts.touch()
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)

    def plug_in():
        subprocess.run(["ip", "address", "replace", f"{CABLE}/32", "dev", "lo"], check=True)
        hosts.write_text(f"{CABLE} logger-cable.invalid\n")

    if not FAULT:
        plug_in()
    (camera / "1.jpg").write_bytes(b"picture")
    gauge.configure(f'{"http" if "--http" in sys.argv else "s3"} = "{HOST}:9000"\nwatch = "{camera}"')
    put = gauge.call("put", "--name", "backlog.csv", "-", data=b"1.42\n", check=False)
    expect(put.returncode == 0, f"put: {said(put)}")
    trouble = gauge.try_start()
    expect(not trouble, f"run: {trouble}")
    mesh.until_reads("gauge/backlog.csv", b"1.42\n")
    mesh.until_reads("gauge/1.jpg", b"picture")
    expect(within(60, lambda: ("cannot_accept" in alerts(gauge)) == FAULT), f"its alerts: {alerts(gauge)}")
    plug_in()
    expect(within(60, lambda: not alerts(gauge)), f"with the cable in, its alerts: {alerts(gauge)}")
    verdict(socket.socket().connect_ex((CABLE, 9000)) == 0, "with the cable in, nothing listens")
