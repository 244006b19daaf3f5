"""An earlier release kept a memo of each file that was put, which confirms a guess at it. Right: the first start deletes those,
and keeps the memos of watched files. A second upload of a large name through S3, which now goes whole, raises an alert.
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh(program=old("412e7ab7"))
gauge, memos = mesh.gauge, lambda: len(list(mesh.gauge.dir.glob("data/memos/*")))
gauge.watch(mesh.logger)
gauge.deliver(mesh.logger / "table.bin", os.urandom(400_000))
FAULT and gauge.put("survey.bin", os.urandom(400_000), "--wait")
gauge.stop()
assert memos() == 1 + FAULT
gauge.program = BIN
s3, alerts = serve_s3(gauge)[0], []
bucket = s3.list_buckets()["Buckets"][0]["Name"]
for _ in range(2):
    s3.put_object(Bucket=bucket, Key="gauge/survey.bin", Body=os.urandom(400_000))
    alerts.append("sent_whole" in gauge.alerts())
gauge.stop()
verdict(memos() != 1 or alerts != [False, True], f"{memos()} memos are left, and the alert stood: {alerts}")
