"""A gateway that never stays running finds rot in a file that it holds back, by its syncs alone."""

# Play: 10 s, steady

from _known import *

mesh = Mesh()
gauge = mesh.gauge
gauge.configure('hold-back = ["*.mp4"]\nscrub-interval = "2s"')
gauge.put("camera.mp4", os.urandom(3_000_000))
(body,) = gauge.dir.glob("data/outbox/large-*")
overwrite(body, 1_000_000, os.urandom(1_000_000))
is_found = within(20, lambda: gauge.may("sync", "--allow-held-back").rc)
verdict(not is_found or "saved_lost" not in gauge.alerts(), f"a sync fails: {is_found}; alerts {gauge.alerts()}")
