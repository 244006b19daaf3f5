"""The plan of `remove` lists none of an admin's orders, which then end even with `--keep-deeds`, and held-back files go by radio.

The handbook says that the plan lists the decisions that end with an admin, and the threat model that it lists all that one signed
but generations. So the remover does not learn of a budget or a hold-back that lapses, nor of a file that a thief had sent.
Right: the plan names the orders, or `--keep-deeds` keeps them.
"""

# Play: 15 s, steady

import os

from ..mesh import Mesh
from ..outcome import FAULT, setup, until, verdict, within

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    (ben,) = mesh.enrol("analyst", ["ben"], "--admin")
    gauge.start()
    gauge.call("sync")
    (order,) = (ben if FAULT else mesh.admin).lines("set", "gauge", "hold-back=*.mp4", "monthly-budget=1MB")
    until(lambda: gauge.call("sync") and [it["state"] for it in gauge.lines("orders")] == ["applied"], "no order comes")
    gauge.put("film.mp4", os.urandom(5_000_000))
    setup(gauge.status()["objects"]["held_back"] == 1, "the film is not held back")

    plan = mesh.admin.call("remove", "ben", "--keep-deeds", "--dry-run")
    words = (plan.stdout + plan.stderr).decode()
    mesh.admin.call("remove", "ben", "--keep-deeds", "--yes")
    gauge.call("sync", "--allow-held-back", check=False)
    is_sent = within(5, lambda: gauge.status()["link"]["spent"] > 5_000_000)
    verdict(not is_sent or "order" in words.lower(), f"the film went by radio, over the budget, and the plan was {words!r}")
