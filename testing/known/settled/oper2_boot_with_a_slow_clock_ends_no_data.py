"""An archive that boots with its clock in the past calls a dead station "sending", and sends the message that its
`no_data` has ended.

The clock is put right a few seconds later, as NTP does on a home server with no battery. The silence stays forgotten.
"""

# Play: 45 s, race

from _ops import *

[library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
CLOCK, TOLD = ROOT / "clock", ROOT / "told"


def set_clock(offset):
    (ROOT / "next").write_text(offset + "\n"), (ROOT / "next").rename(CLOCK)


ada, A = mesh(3)
[gauge] = enrol(ada, "gateway", [Node("gauge")])
ada("sync")
a = A[0].stop()
a.flags = ["--notify", f"command:cat >> {TOLD}", "--notify-after", "1s"]
a.start(), TOLD.touch()
gauge.put("level.csv", b"1\n", "--wait")
a("expect", "gauge", "--within", "25s")
assert within(50, lambda: "no_data" in a.alerts() and "sent no data" in TOLD.read_text())
a.stop()
set_clock("-200d" if FAULT else "+0")
fake = dict(
    LD_PRELOAD=library,
    FAKETIME_TIMESTAMP_FILE=str(CLOCK),
    FAKETIME_NO_CACHE="1",
    FAKETIME_DONT_FAKE_MONOTONIC="1",
    NO_FAKE_STAT="1",
    FAKETIME_DISABLE_SHM="1",
)
os.environ.update(fake), a.start(), [os.environ.pop(key) for key in fake]
within(8, lambda: "no_data" not in a.alerts())
set_clock("+0")
is_told = within(8, lambda: "No longer so: stations have sent no data" in TOLD.read_text())
[view] = a.j("stations")
verdict(
    is_told or view["state"] != "overdue",
    f"the station sent nothing more; it is {view['state']}, last data {view['data_ago_s']} s ago; an end was told: {is_told}",
)
