"""blindmesh's side of the comparison."""

from common.node import Node, admit
from common.waiting import side_by_side, wait_until


class Blindmesh:
    """The analyst only admits the others, and is never started: Syncthing's fleet has no reader."""

    name = "blindmesh"

    def __init__(self, root, settings, ports):
        self.root, self.settings = root, settings
        self.admin = Node(settings.binary, root / "analyst-0")
        self.gateways = [Node(settings.binary, root / f"gateway-{n}") for n in range(settings.gateways)]
        self.archives = [Node(settings.binary, root / f"archive-{n}") for n in range(settings.archives)]
        self.addresses = {archive: f"127.0.0.1:{next(ports)}" for archive in self.archives}

    def start(self, shaper):
        self.admin.output("init", "--name", self.admin.name)
        ticket = self.root / "ticket"
        admit(self.admin, "archive", [(a, ["--address", self.addresses[a]]) for a in self.archives], ticket)
        side_by_side(lambda archive: archive.output("join", ticket), self.archives)
        ticket.unlink()
        admit(self.admin, "gateway", [(gateway, []) for gateway in self.gateways], ticket)
        for archive, address in self.addresses.items():
            archive.start(self.root / f"{archive.name}.log", "--listen", address)
        if not self.admin.sync(self.settings.timeout):
            raise TimeoutError("the archives did not take the roster")
        for gateway, proxy in zip(self.gateways, shaper.proxies):
            gateway.output("join", ticket)
            gateway.start(self.root / f"{gateway.name}.log", "--proxy", proxy)
        wait_until(
            "the archives to be ready", lambda: all(a.status()["state"] == "ready" for a in self.archives)
        )

    def save_offline(self, files_of):
        side_by_side(lambda n: self.gateways[n].put_all(files_of(n)), range(len(self.gateways)))

    def drain(self):
        if not all(side_by_side(lambda gateway: gateway.sync(self.settings.timeout), self.gateways)):
            raise TimeoutError("a gateway's objects were not replicated in time")
        wait_until(
            "every archive to hold everything",
            self.archives_report_everything,
            self.settings.timeout,
            poll_s=0.01,
        )

    def archives_report_everything(self):
        return set(side_by_side(lambda a: a.status()["objects"]["held"], self.archives)) == {
            self.settings.objects
        }

    def copies_on_disk(self):
        """Read back from the stopped archives, with every byte checked."""

        def copies(archive):
            archive.output("verify")
            return sum(line["held"] for line in archive.lines("ls"))

        return sum(side_by_side(copies, self.archives))

    def stop(self):
        side_by_side(Node.stop, self.gateways + self.archives)
