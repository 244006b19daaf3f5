"""One of four archives is seized. It claims objects that never existed, and answers each question about them with "not just now".
The other three are killed, and started again.

Right: they catch up, as they do if it claims nothing (--control).
"""

from ..hostile import Seized
from ..keys import id_of
from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict


class Liar(Seized):
    def claims(self):
        if not FAULT or station not in self.true_list:
            return {}
        start, end, base, _ = self.true_list[station][0]
        return {station: [[start, end + 5, base, b"x" * 32]]}

    def on_Query(self, line, number, query, *_):
        if query[0] == 5:
            return super().on_Query(line, number, query)
        line.say("Reply", number, [1, []])


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    station, (seized, *honest) = id_of(gauge), mesh.archives
    gauge.put("level.csv", b"rows\n", "--wait")
    liar = Liar(seized)
    until(lambda: station in liar.true_list, "it hears no list")
    for archive in honest:
        archive.stop(9)
    for archive in honest:
        archive.start()
    sync = honest[0].call("sync", "--timeout", "45s", check=False)
    verdict(sync.returncode == 0, f"an honest archive stays {honest[0].status()['state']}, with {alerts(honest[0])}")
