"""The command of `--notify` fails for a while, as one that sends mail does with no link. An alert ends and begins again, so two
messages wait. The link comes back just after the first was tried, and the second overtakes it. The last word that a person
gets is "No longer so", of an alert that stands.

Right: they arrive in order, as they do if the link comes back between two rounds of attempts (--control).
"""

import json

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    mesh.usual()
    archive = mesh.archives[0]
    told, down, mending, send = (mesh.root / name for name in ("told", "down", "mending", "send"))
    send.write_text(f"""line=$(head -n 1)
[ -e {down} ] || {{ echo "$line" >> {told}; exit; }}
case "$line" in "{"No longer" if FAULT else "Alert"}"*) [ -e {mending} ] && rm {down};; esac
exit 1""")
    waiting = lambda: len(json.loads((archive.dir / "monitor/messages.json").read_text())["waiting"])
    archive.restart("--notify", f"command:sh {send}", "--notify-after", "0s")
    until((archive.dir / "monitor/stations.json").exists, "it does not look at the stations")
    archive.call("expect", "gauge", "--within", "1s")
    until(lambda: told.exists() and "no data" in told.read_text() and not waiting(), "the alert is not told")
    down.touch()
    archive.call("expect", "gauge", "--as-usual")
    until(lambda: waiting() >= 1, "its end makes no message")
    archive.call("expect", "gauge", "--within", "1s")
    until(lambda: waiting() >= 2, "its return makes no message")
    mending.touch()
    until(lambda: not waiting(), "the messages are not delivered")
    last = [line for line in told.read_text().splitlines() if "no data" in line][-1]
    verdict(not last.startswith("No longer"), f"the station is overdue, and the last word of that is {last!r}")
