"""`rows --last 1` takes about 6.5 kB of memory for each matching file, so a year of the fleet's daily files takes a gigabyte.

420 gateways with a file a day have 153,300 files in a year. This has 110,000 TOA5 files of two rows each. The command keeps
each file's job, index, layout and column names until the end, and only its rows are bounded.

It breaks P111 (an analyst stays within 512 MiB) and Q21. Right: at most 512 MiB.
With --control the same rows are in 440 files.
"""

# Play: 90 s, steady

import datetime
import subprocess
import time
from pathlib import Path

from testing.fleet.samples import tar

from ..mesh import Mesh
from ..outcome import FAULT, setup, verdict

STATIONS, ROWS = 4, 55_000
ROWS_A_FILE = 2 if FAULT else 500
COLUMNS = "BattV PTemp_C Lvl_m WaterT_C Cond_uS Turb_NTU DO_mgL pH Rain_mm AirT_C".split()
HEADER = "".join(
    ",".join(f'"{it}"' for it in line) + "\n"
    for line in [
        ["TOA5", "gauge", "CR1000", "1234", "CR1000.Std.32", "CPU:river.CR1", "5678", "Level"],
        ["TIMESTAMP", "RECORD", *COLUMNS],
        ["TS", "RN", *["m"] * len(COLUMNS)],
        ["", "", *["Avg"] * len(COLUMNS)],
    ]
)


def table(first):
    when = lambda number: datetime.datetime(2024, 1, 1) + datetime.timedelta(minutes=15 * number)
    numbers = range(first, first + ROWS_A_FILE)
    return (HEADER + "".join(f'"{when(it)}",{it}{",1.5" * len(COLUMNS)}\n' for it in numbers)).encode()


def peak_mib(process):
    peak = 0
    while process.poll() is None:
        lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
        peak = max([peak, *(int(it.split()[1]) // 1024 for it in lines if it.startswith("VmHWM"))])
        time.sleep(0.02)
    return peak


with Mesh() as mesh:
    gateways = mesh.usual(gateways=[f"gauge-{it}" for it in range(STATIONS)])
    files = tar({f"level/{it:06}.dat": table(it) for it in range(0, ROWS, ROWS_A_FILE)}, time.time())
    for gateway in gateways:
        gateway.call("put", "--tar", "-", data=files)
        gateway.call("sync")
    mesh.admin.start()
    query = mesh.admin.spawn("rows", "*/level*", "--last", "1", stdout=subprocess.PIPE)
    peak = peak_mib(query)
    setup(query.returncode == 0 and len(query.stdout.readlines()) == STATIONS + 1, "the query fails")
    print("The command's peak:", peak, "MiB")
    verdict(peak <= 512, f"`rows --last 1` of {STATIONS * ROWS // ROWS_A_FILE} files took {peak} MiB, beside its node")
