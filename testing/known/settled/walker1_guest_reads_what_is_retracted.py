"""An admin retracts a photograph, and a row of a log. A guest is admitted afterwards.

Right: no command of the guest's gives either, by name or by id. It reads the other rows, and an analyst can still read both.
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh()
gauge, ada, log = mesh.gauge, mesh.ada, mesh.logger / "level.csv"
(photo,) = gauge.j("put", "--wait", "--name", "walker.jpg", "-", data=b"a SECRET walker")
gauge.watch(mesh.logger)
for rows in [b"time,note\n2026-01-01 00:00,first\n", b"2026-01-01 00:15,SECRET\nno row, SECRET\n", b"2026-01-01 00:30,last\n"]:
    append(log, rows)
    gauge.settle()
parts = [it["id"] for it in ada.j("ls", "--objects", "gauge/level.csv")]
(row,) = (it for it in parts if b"SECRET" in ada.may("get", it).out)
ada("retract", photo["id"], row)
(guest,) = mesh.enrol("guest", ["sam"], "--stations", "gauge")
mesh.settle()
guest("sync", ok=False)
mesh.settle()

reads = [["get", "gauge/walker.jpg"], ["get", photo["id"]], ["get", "gauge/walker.jpg", "--version", photo["id"]]]
reads += [["get", "gauge/level.csv"], ["get", row], *(["get", "gauge/level.csv", "--version", it] for it in parts)]
reads += [["tail", "gauge/"], ["rows", "gauge/"], ["rows", "gauge/", "--skipped"]]
runs = {" ".join(words): guest.may(*words) for read in reads for words in [read, [*read, "--stale"]]}
leaks = [words for words, run in runs.items() if b"SECRET" in run.out or "SECRET" in run.err]
assert b"first" in runs["get gauge/level.csv"].out and b"last" in runs["rows gauge/"].out
assert b"SECRET" in ada.may("get", photo["id"]).out
verdict(leaks, f"it was given retracted data by {leaks}")
