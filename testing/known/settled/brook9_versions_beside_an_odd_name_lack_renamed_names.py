"""`ListObjectVersions` leaves out every version of a name whose file has been renamed, if any name under its prefix is not UTF-8.

That breaks P36, and S3.md's "lists all but the suspect and retracted ones". It is what the fix of client12 leaves. The cause is
`Bucket::browse` in frontends/src/s3/list.rs, whose request for `all` names drops `with_former_names`.
Right: both of status.txt's versions are listed, as they are if the other name is in UTF-8 (--control).
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh()
s3 = serve_s3(mesh.ada)[0]
append(os.fsencode(mesh.logger) + "/température.csv".encode("latin-1" if FAULT else "utf-8"), rows(100, 105))
mesh.gauge.watch(mesh.logger, "--watch-overwritten", "status.txt")
for state in "gate open\n", "gate is shut\n":
    (mesh.logger / "status.txt").write_text(state)
    mesh.gauge.settle(1.5)
(mesh.logger / "status.txt").rename(mesh.logger / "old.txt")
mesh.gauge.settle(1.5)
known = [it["name"] for it in mesh.ada.j("ls", "--versions", "gauge/")]
assert known.count("gauge/status.txt") == 2, known
keys = [it["Key"] for it in s3.list_object_versions(Bucket="blindmesh", Prefix="gauge/")["Versions"]]
verdict(keys.count("gauge/status.txt") < 2, f"`ls --versions` has {known}, and S3 has {keys}")
