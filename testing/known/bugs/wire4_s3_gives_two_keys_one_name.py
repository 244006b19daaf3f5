"""Of two files that are uploaded to a gateway under different keys, one hides the other, if a folder has the station's
name.

The station `gauge` uploads a folder with level.csv and gauge/level.csv, as S3.md's `rclone move readings
mesh:blindmesh` does. Both get a 200, and both are saved as gauge/level.csv. rclone then deletes both originals. `put`
of the same folder keeps them apart.

It breaks P50 (and P16's rule). Right: each reads under a name of its own, or one upload is refused. With --control the
folder has another name.
"""

# Play: 5 s, race

from _mesh import FAULT, bm, mesh, mirrored_rows, serve_s3, verdict

mesh()
s3 = serve_s3("gauge")
confirmed = set()
for key, row in ("level.csv", "1,upstream"), (f"{'gauge' if FAULT else 'weir'}/level.csv", "1,downstream"):
    try:
        s3.put_object(Bucket="blindmesh", Key=key, Body=row + "\n")
        confirmed.add(row)
    except s3.exceptions.ClientError:
        pass
bm("gauge", "sync")
rows, run = mirrored_rows("gauge/")
verdict(
    confirmed - set(rows) and not run.returncode and not run.stderr,
    f"confirmed {sorted(confirmed)}, and `get -r` gives {rows}; exit {run.returncode}, {run.stderr}",
)
