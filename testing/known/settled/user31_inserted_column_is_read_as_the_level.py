"""After a new logger program inserts a column, the manual's first query must still give the level, and not the water's temperature."""

# Play: 5 s, steady

from testing.known.mesh import Mesh
from testing.known.outcome import verdict

ABOUT = '"TOA5","gauge","CR1000","1234","CR1000.Std.32","CPU:river.CR1","5678","Level"\n'
FIRST = """"TIMESTAMP","RECORD","Level","BattV"
"TS","RN","m","Volts"
"","","Avg","Min"
"2026-10-13 23:30:00",0,0.42,12.9
"2026-10-13 23:45:00",1,0.43,12.9
"""
SECOND = """"TIMESTAMP","RECORD","WaterT","Level","BattV"
"TS","RN","Deg C","m","Volts"
"","","Avg","Avg","Min"
"2026-10-14 00:00:00",0,19.0,0.44,12.9
"2026-10-14 00:15:00",1,18.9,0.45,12.9
"""

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    table = mesh.folder() / "CR1000_Level.dat"
    table.write_text(ABOUT + FIRST)
    gauge.start("--watch", table.parent, "--watch-logs", "*.dat", "--watch-gather-for", "0s")
    gauge.call("sync")
    table.rename(table.with_suffix(".dat.backup"))
    table.write_text(ABOUT + SECOND)
    gauge.call("sync")
    levels = [row["Level"] for row in mesh.admin.lines("rows", "*/CR1000_Level*", check=False)]
    verdict(levels == [0.42, 0.43, 0.44, 0.45], f"the levels are {levels}")
