"""Alerts that are told together can make a message of over 4,096 bytes, which an ntfy server refuses. They are then never told.

ntfy takes a longer body for an attachment, and a server of one's own has none unless it is set up for them. So it answers 400.
Here twenty stations with long names have three alerts each when `notify` is first set. With names of a dozen letters, it takes about
eight kinds of alert. The same message is tried for ever, and its alerts count as told. That breaks P101.

Right: each alert arrives, in shorter or further messages, as it does if the names are short (--control).
It uses `ntfy serve` if that is installed, and otherwise a stand-in with the same limit.
"""

# Play: 60 s, steady

import http.server
import json
import os
import shutil
import subprocess
import sys
import threading
import urllib.request

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh, alerts, free_address  # noqa: E402
from ..outcome import FAULT, until, verdict, within  # noqa: E402


class StandIn(http.server.BaseHTTPRequestHandler):
    messages = b""

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if len(body) <= 4096:
            StandIn.messages += json.dumps({"message": body.decode()}).encode() + b"\n"
        self.send_response(200 if len(body) <= 4096 else 400)
        self.end_headers()

    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(StandIn.messages)

    def log_message(self, *_):
        pass


def told():
    try:
        lines = urllib.request.urlopen(f"http://{address}/river/json?poll=1").read().splitlines()
    except OSError:
        return None
    return "\n".join(json.loads(line)["message"] for line in lines)


address, server = free_address(), None
if shutil.which("ntfy"):
    flags = ["--listen-http", address, "--visitor-request-limit-exempt-hosts", "127.0.0.1"]
    server = subprocess.Popen(["ntfy", "serve", *flags], stderr=subprocess.DEVNULL)
else:
    stand_in = http.server.ThreadingHTTPServer(("127.0.0.1", int(address.split(":")[1])), StandIn)
    threading.Thread(target=stand_in.serve_forever, daemon=True).start()

try:
    with Mesh() as mesh:
        until(lambda: told() is not None, "ntfy does not start")
        stem = "upper-fernhollow-catchment-north-fork-below-the-old-mill" if FAULT else "gauge"
        gateways = mesh.usual(gateways=[f"{stem}-{number:02}" for number in range(20)])
        archive, logger = mesh.archives[0], mesh.folder()
        # A name that is too long cannot be saved.
        deep = logger.joinpath(*["x" * 250] * 5)
        deep.mkdir(parents=True)
        (deep / "level.csv").write_text("1.42\n")
        for gateway in gateways:
            gateway.start("--watch", logger, "--watch", mesh.root / "missing", "--monthly-budget", "1kB")
        wanted = {"gateway_watch_gone", "gateway_watch_unsaved", "gateway_budget_spent"}
        for gateway in gateways:
            until(lambda: gateway.call("sync", "--timeout", "5s", check=False) and len(alerts(gateway)) >= 3, "no alerts")
            gateway.call("sync", "--timeout", "5s", check=False)
        until(lambda: wanted <= set(alerts(archive)), f"the archive has only {alerts(archive)}")

        archive.restart("--notify", f"ntfy:http://{address}/river", "--notify-after", "10s")
        is_told = within(45, lambda: told().count("Alert: on gateways") >= 3)
        failure = [it for it in archive.status()["alerts"] if it["code"] == "notify_failed"]
        verdict(is_told, f"{'ntfy' if server else 'the stand-in'} has {told()!r}; the archive says {failure}")
finally:
    server and server.kill()
