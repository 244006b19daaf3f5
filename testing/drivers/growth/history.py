"""One mesh of three archives whose history grows, and what a reconnect and a restart cost as it does."""

import io
import os
import random
import subprocess
import tempfile
import time
from contextlib import ExitStack, closing
from itertools import islice
from pathlib import Path
from statistics import median

from common import table, usage
from common.node import CommandFailed, Node, admit, free_ports, write_tar
from common.shaper import Shaper
from common.waiting import side_by_side, wait_until

ARCHIVES = 3
# Archives pay for history by the object and the batch. Small bodies let 20 million fit one disk.
OBJECT_BYTES = 16
PUBLISHERS_AT_ONCE = 300
RECONNECTS = 50
PATIENCE_S = 600
POLL_S = 0.005
# Long enough for the last frames of a sync to cross, and for the work that they cause.
STILL_S = 0.1


def measure(arguments):
    """Grows one mesh's history, and at each size measures a reconnect, and an archive's memory and restart."""
    with tempfile.TemporaryDirectory(dir=arguments.work_dir) as root, ExitStack() as running:
        mesh = Mesh(Path(root), arguments, running)
        for objects in sorted(arguments.objects):
            growing = mesh.grow_to(objects)
            row = dict(growing, **mesh.reconnects(), **mesh.restarts(), **mesh.full_passes())
            size = dict(gateways=arguments.gateways, objects=mesh.objects)
            table.append(arguments.csv, dict(build=arguments.build, **size, **row))


class Mesh:
    def __init__(self, root, arguments, running):
        def nodes(role, count):
            return [Node(arguments.programs / "blindmesh", root / f"{role}-{n}") for n in range(count)]

        self.root, self.per_sync, self.objects = root, arguments.per_sync, 0
        self.archives, self.gateways = nodes("archive", ARCHIVES), nodes("gateway", arguments.gateways)
        self.enrol(*nodes("analyst", 1))
        self.tar = tar_of(self.per_sync)

        # The first gateway is the one whose reconnects are metered.
        self.shaper = running.enter_context(
            closing(Shaper(arguments.programs / "blindmesh-shaper", [(0, 0)]))
        )
        self.shaper.up()
        running.callback(side_by_side, Node.stop, self.archives + self.gateways)
        side_by_side(self.start, self.archives + self.gateways[1:], os.cpu_count())
        self.start(self.gateways[0], "--proxy", self.shaper.proxies[0])

    def enrol(self, founder):
        founder.output("init", "--name", founder.name)
        addresses = [["--address", f"127.0.0.1:{port}"] for port in islice(free_ports(), ARCHIVES)]
        admit(founder, "archive", zip(self.archives, addresses), self.root / "ticket")
        side_by_side(lambda archive: archive.output("join", self.root / "ticket"), self.archives)
        admit(founder, "gateway", [(gateway, []) for gateway in self.gateways], self.root / "ticket")
        side_by_side(lambda node: node.output("join", self.root / "ticket"), self.gateways, os.cpu_count())

    def start(self, node, *flags):
        node.start(self.root / f"{node.name}.log", *flags, poll_s=POLL_S)

    def await_ready(self, archive):
        def is_ready():
            status = archive.status()
            return status["state"] == "ready" and status["objects"]["held"] == self.objects

        wait_until(f"{archive.name} to hold {self.objects} objects", is_ready, PATIENCE_S, POLL_S)

    def grow_to(self, objects):
        """The gateways take turns, and each sync is replicated before that gateway's next."""
        syncs = range(self.objects // self.per_sync, -(-objects // self.per_sync))
        began, cpu_before = time.monotonic(), usage.cpu_s(self.archives)

        def publish(number):
            put = self.gateways[number].command("put", "--wait", "--tar", "-")
            for _ in syncs[number :: len(self.gateways)]:
                if subprocess.run(put, input=self.tar, stdout=subprocess.DEVNULL).returncode:
                    raise CommandFailed(f"{self.gateways[number].name} could not publish")

        side_by_side(publish, range(len(self.gateways)), PUBLISHERS_AT_ONCE)
        self.objects = syncs.stop * self.per_sync
        side_by_side(self.await_ready, self.archives)
        added = len(syncs) * self.per_sync
        return dict(
            objects_per_s=round(added / (time.monotonic() - began)),
            cpu_us_per_copy=(usage.cpu_s(self.archives) - cpu_before) * 1e6 / (added * ARCHIVES),
            archive_busy_rss_mib=max(map(usage.peak_rss_mib, self.archives)),
            gateway_rss_mib=max(map(usage.peak_rss_mib, self.gateways)),
            archive_disk_mib=usage.disk_mib(self.archives[0]),
        )

    def reconnects(self):
        """A gateway with nothing new loses its link and syncs. The archives' CPU is that of all three."""

        def meters():
            return self.shaper.carried()[0], usage.cpu_s(self.gateways[:1]), usage.cpu_s(self.archives)

        def reconnect():
            self.shaper.down()
            before = meters()
            self.shaper.up()
            self.gateways[0].output("sync", "--timeout", f"{PATIENCE_S}s")
            time.sleep(STILL_S)
            return [now - then for now, then in zip(meters(), before)]

        link_bytes, gateway_cpu_s, archive_cpu_s = zip(*(reconnect() for _ in range(RECONNECTS)))
        return dict(
            reconnect_bytes=max(link_bytes),
            reconnect_gateway_cpu_ms=median(gateway_cpu_s) * 1e3,
            reconnect_archive_cpu_ms=median(archive_cpu_s) * 1e3,
        )

    def restarts(self):
        """The worst of several. Each archive is killed in turn, and starts with nothing in the page cache."""

        def restart(archive):
            archive.process.kill()
            archive.process.wait()
            usage.evict_from_cache(archive)
            began = time.monotonic()
            self.start(archive)
            self.await_ready(archive)
            took_s, link = time.monotonic() - began, archive.status()["link"]
            return (
                took_s,
                usage.cpu_s([archive]),
                usage.peak_rss_mib(archive),
                link["sent"] + link["received"],
            )

        figures = map(max, zip(*map(restart, self.archives)))
        return dict(zip(["restart_s", "restart_cpu_s", "restart_rss_mib", "restart_bytes"], figures))

    def full_passes(self):
        """The two things that read all of history by design: `verify`, and rebuilding a lost index."""
        archive = self.archives[0]
        began = time.monotonic()
        archive.output("verify")
        verify_s = time.monotonic() - began

        archive.stop()
        indexes = list(archive.folder.rglob("index.db*"))
        index_mib = sum(path.stat().st_size for path in indexes) / usage.MIB
        for path in indexes:
            path.unlink()
        usage.evict_from_cache(archive)
        began = time.monotonic()
        self.start(archive)
        self.await_ready(archive)
        return dict(verify_s=verify_s, index_mib=index_mib, rebuild_s=time.monotonic() - began)


def tar_of(count):
    """Every sync saves these same files. Each object has its own key, so archives cannot tell."""
    stream = io.BytesIO()
    write_tar(stream, ((f"history/{n:07d}.bin", random.randbytes(OBJECT_BYTES)) for n in range(count)))
    return stream.getvalue()
