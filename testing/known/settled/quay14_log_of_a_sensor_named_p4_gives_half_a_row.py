"""A log whose first line is the sensor's name, `P4`, reads with half a row at its end, and no warning.

Piezometers are called so. The same goes for P5 and P6. The half row ends in 12 where the reading is 1200.

It breaks Q205 and Q206. The cause is `is_a_bundle` in `Shape::of`, in frontends/src/watch/records.rs. It takes any file that
begins with those three bytes and a digit or `#` for a picture of Netpbm's, so its bytes are saved as they come.
Right: the half row waits. With --control the sensor is P3.
"""

# Play: 5 s, steady

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge = Station().start()
for part in f"P{3 + FAULT}\n{csv(0, 50)}", csv(50, 50) + "2026-05-29 04:46:40,100,12":
    gauge.add("level.csv", part)
    gauge.sync()
data, code, said = gauge.get("level.csv")
verdict(not data.endswith(b"\n") and not said, f"it ends with {data[-30:]!r}; exit {code}; said {said!r}")
