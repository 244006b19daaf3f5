"""`watch-interval = "1M"`, meant as a minute, is taken for a month with no remark. The gateway looks once, and seems well.

Right: every flag, setting and order refuses a bare M, and a timer that is far too long.
"""

# Play: 5 s, steady

from ..mesh import Mesh
from ..outcome import expect, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    for words in (
        ["set", "gauge", "watch-interval=1M"],
        ["set", "gauge", "watch-interval=1m", "--for", "5M"],
        ["ls", "--since", "5M"],
        ["sync", "--timeout", "1M"],
    ):
        run = mesh.admin.call(*words, check=False)
        expect(run.returncode == 2 and b"minutes or months" in run.stderr, f"{words}: {run.returncode}, {run.stderr}")
    for key in "watch-interval", "watch-gather-for", "sync-interval":
        for value, reason in ("1M", b"minutes or months"), ("1month", b"at most"):
            gauge.write_config({key: value})
            run = gauge.call("status", check=False)
            expect(run.returncode and reason in run.stderr, f"{key} = {value}: {run.returncode}, {run.stderr}")
    gauge.write_config({"watch-interval": "1m", "sync-interval": "1d", "scrub-interval": "3months"})
    verdict(gauge.try_start() is None, "sound settings are refused")
