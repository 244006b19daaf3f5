"""The station `gauge` uploads level.csv and gauge/level.csv. That looks just like one file that is written twice.

Right, by KNOWN-LIMITS.md: neither is refused or lost, and keys that all begin with the station keep the two apart.
"""

# Play: 5 s, steady

from _known import *

mesh = Mesh()
s3, *_ = serve_s3(mesh.gauge)
bodies = {"level.csv": b"1,upstream\n", "gauge/level.csv": b"1,downstream\n"}
for start in "", "gauge/full/":
    for key, body in bodies.items():
        s3.put_object(Bucket="blindmesh", Key=start + key, Body=body)
mesh.gauge("sync")
ids = [it["id"] for it in mesh.ada.j("ls", "--versions", "gauge/level.csv")]
versions = [mesh.ada("get", "gauge/level.csv", "--version", it).out for it in reversed(ids)]
apart = [mesh.ada("get", f"gauge/full/{key}").out for key in bodies]
verdict(not versions == apart == list(bodies.values()), f"the versions are {versions}, and the full keys give {apart}")
