"""The manual's flood alarm, run from its text, while one fault follows another. Every reading is a flood.

Right: it prints each reading since its start once, with its true level and time. With --control there are no faults.
"""

# Play: 90 s, race

import datetime
import os
import random
import re
import signal
import subprocess
from collections import Counter
from pathlib import Path

from ..links import Link
from ..mesh import PROGRAM, Mesh, held
from ..outcome import FAULT, until, verdict, within

RECIPES = (Path(__file__).parents[3] / "docs/RECIPES.md").read_text()
SCRIPT = re.search(r"## A flood alarm.*?```sh\n(.*?)```", RECIPES, re.DOTALL)[1]
NAME = "CR1000_Level.dat"


def when(number):
    return datetime.datetime(2026, 11, 1) + datetime.timedelta(minutes=number)


def words(number):
    return f"FLOOD at gauge: {number + 2.5} m at {when(number).isoformat()}"


with Mesh() as mesh:
    gauge, weir = mesh.usual(gateways=("gauge", "weir"))
    laptop, log, printed = mesh.admin, mesh.folder() / NAME, mesh.root / "alarms"
    uplink, downlink = Link().guard(gauge), Link().guard(laptop)
    watching = "--watch", log.parent, "--watch-gather-for", "0s", "--watch-interval", "1s"
    written, columns = 0, ["Level", "note"]

    def save(count, has_header=False):
        global written
        before, lines = held(gauge), [",".join(["time", *columns])] if has_header else []
        for number in range(written, written + count):
            values = {"Level": number + 2.5, "WaterT": 19.5, "note": f"x{random.randbytes(40).hex()}"}
            lines.append(",".join([str(when(number)), *(str(values[it]) for it in columns)]))
        written += count
        with open(log, "a") as file:
            file.write("\n".join(lines) + "\n")
        if not uplink.up:
            until(lambda: held(gauge) > before, "the gateway does not save its log")

    def alarms():
        return printed.read_text().split("\n")[:-1]

    def arrives(fault):
        if not within(120, lambda: gauge.call("sync", check=False) and words(written - 1) in alarms()):
            verdict(False, f"after {fault}, the alarm misses reading {written - 1}. Its last was {alarms()[-1:]}")

    def last_part():
        return [it["id"] for it in laptop.lines("ls", "--objects", f"gauge/{NAME}") if it["size"]][-1]

    save(100, has_header=True)
    laptop.start()
    gauge.start(*watching)
    gauge.call("sync")
    env = os.environ | {"BLINDMESH_DIR": str(laptop.dir), "PATH": f"{Path(PROGRAM).parent}:{os.environ['PATH']}"}
    with open(printed, "w") as output:
        alarm = subprocess.Popen(["sh", "-c", SCRIPT], env=env, stdout=output, start_new_session=True)
    arrives("its start")

    if FAULT:
        uplink.cut()
        gauge.restart(*watching, "--rate-limit", "20kB")
    save(1000)
    columns = ["WaterT", "Level", "note"]
    save(2000, has_header=True)
    save(3)
    uplink.up = True
    arrives("a backlog with a new header")

    if FAULT:
        log.with_suffix(".dat.1").write_bytes(log.read_bytes())
        os.truncate(log, 0)
        gauge.restart(*watching)
        gauge.call("sync")
    save(30)
    arrives("a log that goes on with no header")

    save(1)
    arrives("one more row")
    if FAULT:
        laptop.call("retract", wrong := last_part())
        weir.put(NAME, b"time,Level\n04/01/2027 10:00,9.9\n", "--wait")
    save(1)
    arrives("a retraction, and another station's ambiguous date")
    if FAULT:
        laptop.call("retract", "--undo", wrong)
        downlink.cut()
    save(1)
    gauge.call("sync")
    downlink.up = True
    arrives("a dropped link")

    for how in (signal.SIGKILL, signal.SIGTERM) if FAULT else ():
        laptop.stop(how)
        save(1)
        gauge.call("sync")
        laptop.start()
        arrives(f"its node's {how.name}")

    if FAULT:
        trusted = last_part()
        save(5)
        arrives("the rows that will be suspect")
        gauge.stop()
        laptop.call("remove", "gauge", "--trust-through", trusted, "--yes")
        (gauge,) = mesh.enrol("gateway", ["heir"], "--replaces", "gauge")
        gauge.start(*watching)
        gauge.call("sync")
    save(1)
    arrives("a theft")

    expected = Counter(map(words, range(99, written)))
    within(60, lambda: not expected - Counter(alarms()))
    os.killpg(alarm.pid, signal.SIGKILL)
    missed, extra = expected - Counter(alarms()), Counter(alarms()) - expected
    told = f"it misses {len(missed)}: {list(missed)[:3]}, and adds {len(extra)}: {list(extra)[:3]}"
    verdict(not missed and not extra, told)
