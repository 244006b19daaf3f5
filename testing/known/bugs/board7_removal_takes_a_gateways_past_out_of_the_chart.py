"""A gateway is retired with `--not-stolen`. The chart of the last 30 days then leaves out what it had sent, though that is still read.

Right: the chart's past stays as it was. With --control nobody is removed.
"""

# Play: 20 s, race

import http.client
import re

from ..mesh import Mesh, free_address
from ..outcome import FAULT, setup, until, verdict, within

with Mesh() as mesh:
    _, weir = mesh.usual(gateways=["gauge", "weir"])
    mesh.archives[0].restart("--http", address := free_address())

    def charted():
        """The last thirty bars are of objects."""
        line = http.client.HTTPConnection(address)
        line.request("GET", "/")
        return sum(map(int, re.findall(r'title="\d{4}-\d\d-\d\d: (\d+)"', line.getresponse().read().decode())[-30:]))

    until(lambda: weir.put("level.csv", b"1.42", "--wait") and within(2, charted), "the chart has no object")
    if FAULT:
        mesh.admin.call("remove", "weir", "--not-stolen", "--unclosed", "--yes")
        mesh.settle()
    setup(mesh.read("weir/level.csv").stdout == b"1.42", "its data is not read")
    verdict(not within(15, lambda: not charted()), "the chart has none of its objects")
