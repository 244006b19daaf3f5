"""`recover restate --without STATION` says "Restated", and keeps that station's stolen gateway, if the gateway was once
replaced.

The name is taken for the old gateway, which is out already. It is user22 in another command. Refusing the name is a
right answer.
"""

# Play: 5 s, race

from _ops import *

ada, A = mesh(3)
[gauge] = enrol(ada, "gateway", [Node("gauge-3")])
ada("sync")
gauge.put("level.csv", b"true", "--wait")
if FAULT:
    ada("remove", "gauge-3", "--not-stolen", "--unclosed", "--yes")
    [gauge] = enrol(ada, "gateway", [Node("gauge-4")], "--replaces", "gauge-3")
    ada("sync"), gauge("sync")
done = ada("recover", "restate", "--without", "gauge-3", "--yes", data=phrase(), ok=False)
print(done.said)
gauge("put", "--wait", "--name", "level.csv", "-", data=b"forged", ok=False, limit=15, may_hang=True)
read = ada("get", "gauge-3/level.csv", ok=False)
verdict(done.rc == 0 and read.out == b"forged", f"the restatement exits {done.rc}, and then get gives {read.said}")
