"""A gateway imports a fresh courier's file, and its export with that roster is brought home. `removal_unheard` must end.

With `--restart`, the alert must be raised for a gateway that has been away since the archives restarted.
In the control the gateway syncs, or no archive restarts. One archive's clocks are put forward by 26 hours.
"""

# Play: 30 s, race

from _ops import *

[library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
CLOCK, RESTART = ROOT / "clock", "--restart" in sys.argv


def set_clock(offset):
    (ROOT / "next").write_text(offset + "\n"), (ROOT / "next").rename(CLOCK)


def restart_all():
    fake = dict(LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=str(CLOCK), FAKETIME_NO_CACHE="1", NO_FAKE_STAT="1")
    fake |= dict(FAKETIME_DISABLE_SHM="1", FAKETIME_DONT_FAKE_MONOTONIC="0")
    for archive in A[1:]:
        archive.stop().start()
    os.environ.update(fake), A[0].stop().start(), [os.environ.pop(key) for key in fake]
    A[0]("sync")


def stands():
    return "removal_unheard" in A[0].alerts()


ada, A = mesh(3)
[weir], [ben] = enrol(ada, "gateway", [Node("weir")]), enrol(ada, "analyst", [Node("ben")])
set_clock("+0"), restart_all(), ada("sync"), weir.put("first.csv", b"1\n", "--wait"), time.sleep(3)
ada("remove", "ben", "--trust-nothing", "--yes")
if RESTART and FAULT:
    restart_all()
set_clock("+26h")
is_raised = within(10, stands)
if RESTART:
    verdict(not is_raised, f"26 hours after a removal that the gateway has not heard of, the alert stands: {is_raised}")
assert is_raised
assert within(40, lambda: A[0].alerts() == ["removal_unheard"]), A[0].alerts()

weir.put("second.csv", b"2\n")
if FAULT:
    ada("sync"), ada("export", ROOT / "outward"), weir("import", ROOT / "outward")
    weir("export", "--offline", ROOT / "homeward"), ada("import", ROOT / "homeward"), ada("sync")
else:
    weir("sync")
has_ended = within(15, lambda: not stands())
verdict(not has_ended, f"the gateway has the removal, and the alert has ended: {has_ended}")
