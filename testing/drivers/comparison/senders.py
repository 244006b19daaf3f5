"""The sides of compare_bytes.py. Each moves the folder `files` from a gateway to a hub."""

import itertools
import json
import os
import subprocess
import tempfile
import time
import xml.etree.ElementTree as ET
from shutil import copytree

from common.node import Node, admit, end
from common.waiting import side_by_side, wait_until

from .syncthing import REDIAL_HOLD_S, Device, share

PORT = 14_900


class Place:
    """A network namespace. What is started in it ends with `cleanup`."""

    def __init__(self, ip, namespace, cleanup):
        self.ip, self.prefix, self.cleanup = ip, ["nsenter", f"--net={namespace}"], cleanup

    def run(self, *command, **options):
        return subprocess.run([*self.prefix, *map(str, command)], check=True, stdout=subprocess.PIPE, **options).stdout

    def start(self, *command, stdout=subprocess.DEVNULL):
        log = self.cleanup.enter_context(tempfile.TemporaryFile())
        words = [*self.prefix, *map(str, command)]
        process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=stdout, stderr=log)
        self.cleanup.callback(end, process)
        return process

    def serve(self, *command):
        self.start(*command)
        wait_until(f"{command[0]} to listen", lambda: self.run("ss", "-Hltn", f"sport = :{PORT}"))


class Sender:
    def __init__(self, root, gateway, hub, shaper, settings):
        self.shaper = shaper
        self.root, self.gateway, self.hub, self.settings = root, gateway, hub, settings
        self.files, self.copies = root / "files", root / "copies"
        self.copies.mkdir()

    def received(self):
        return {path.name: path.read_bytes() for path in self.copies.rglob("*") if path.is_file()}

    def configure(self, name, *lines):
        (self.root / name).write_text("\n".join(lines) + "\n")
        return self.root / name


class PlacedNode(Node):
    def __init__(self, place, binary, folder):
        super().__init__(binary, folder)
        self.place = place
        place.cleanup.callback(self.stop)

    def command(self, *arguments):
        return self.place.prefix + super().command(*arguments)


class Blindmesh(Sender):
    name = "blindmesh"

    def prepare(self):
        def node(place, name):
            return PlacedNode(place, self.settings.binary, self.root / name)

        self.analyst, self.gauge, ticket = node(self.hub, "ada"), node(self.gateway, "gauge"), self.root / "ticket"
        archives = {node(self.hub, f"archive-{n}"): f"{self.hub.ip}:{PORT + n}" for n in range(3)}
        self.analyst.output("init", "--name", self.analyst.name)
        admit(self.analyst, "archive", [(it, ["--address", address]) for it, address in archives.items()], ticket)
        for archive, address in archives.items():
            archive.output("join", ticket)
            archive.start(self.root / f"{archive.name}.log", "--listen", address)
        ticket.unlink()
        admit(self.analyst, "gateway", [(self.gauge, [])], ticket)
        if not self.analyst.sync(self.settings.timeout):
            raise TimeoutError("the archives did not take the roster")
        self.gauge.output("join", ticket)
        self.gauge.start(self.root / "gauge.log")
        self.gauge.put_all((path.name, path.read_bytes()) for path in sorted(self.files.iterdir()))

    def send(self):
        if not self.gauge.sync(self.settings.timeout):
            raise TimeoutError("the files were not replicated in time")

    def received(self):
        self.analyst.output("get", "-r", "gauge/", "-o", self.copies)
        return super().received()


class Rsync(Sender):
    """To a daemon, without SSH's bytes. One zstd stream runs through all the files."""

    name = "rsync, zstd 19"
    compression = ["-z", "--zc=zstd", "--zl=19"]

    def prepare(self):
        module = ["[copies]", f"path = {self.copies}", "read only = no", "uid = 0", "gid = 0", "use chroot = no"]
        config = self.configure("rsyncd.conf", "reverse lookup = no", *module)
        self.hub.serve("rsync", "--daemon", "--no-detach", f"--config={config}", f"--port={PORT}")

    def send(self):
        target = f"rsync://{self.hub.ip}:{PORT}/copies/"
        self.gateway.run("rsync", "-r", "--fsync", *self.compression, f"{self.files}/", target)


class PlainRsync(Rsync):
    name, compression = "rsync -z", ["-z"]


class PlacedDevice(Device):
    def __init__(self, place, root, name, ports):
        super().__init__(root, name, ports, place.ip)
        self.place, self.prefix = place, place.prefix
        place.cleanup.callback(self.stop)

    def api(self, path, method="GET"):
        curl = ["curl", "-sf", "--noproxy", "*", "-X", method, "-H", f"X-API-Key: {self.api_key}"]
        try:
            return json.loads(self.place.run(*curl, f"http://{self.api_address}/rest/{path}") or "null")
        except subprocess.CalledProcessError as error:
            raise OSError(f"{self.name} does not answer") from error


class Syncthing(Sender):
    """To three untrusted devices, which also share with each other. The clock stops when all three have everything."""

    name = "syncthing"

    def prepare(self):
        ports = itertools.count(PORT)
        self.gauge = PlacedDevice(self.gateway, self.root, "gauge", ports)
        self.archives = [PlacedDevice(self.hub, self.root, f"archive-{n}", ports) for n in range(3)]
        share([self.gauge], self.archives)
        side_by_side(Device.start, [self.gauge, *self.archives])
        # Archives learn a folder's token on first contact, so that happens before the clock starts.
        self.shaper.up()
        wait_until("Syncthing to connect", lambda: self.gauge.connections() == 3, 300)
        wait_until("its archives to connect", lambda: all(it.connections() >= 2 for it in self.archives), 300)
        time.sleep(REDIAL_HOLD_S)
        self.gauge.api("system/pause", "POST")
        copytree(self.files, self.gauge.data / "gauge", dirs_exist_ok=True)
        self.gauge.api("db/scan?folder=gauge", "POST")
        time.sleep(REDIAL_HOLD_S)

    def send(self):
        count = len(list(self.files.iterdir()))
        self.gauge.api("system/resume", "POST")
        wait_until("three copies", lambda: all(it.holds("gauge", count) for it in self.archives), self.settings.timeout)

    def received(self):
        password = ET.parse(self.gauge.home / "config.xml").findall("folder/device/encryptionPassword")
        password = next(it.text for it in password if it.text)
        folder = self.archives[-1].data / "gauge"
        self.hub.run("syncthing", "decrypt", f"--to={self.copies}", f"--password={password}", "--folder-id=gauge", folder)
        return super().received()


class Restic(Sender):
    """To rclone's server of restic's protocol, without TLS's bytes."""

    name = "restic, max"

    def prepare(self):
        self.restic(self.hub, self.root / "repository", "init")
        self.hub.serve("rclone", "serve", "restic", self.root / "repository", "--addr", f"{self.hub.ip}:{PORT}")

    def send(self):
        self.restic(self.gateway, f"rest:http://{self.hub.ip}:{PORT}/", "backup", "--compression", "max", self.files)

    def received(self):
        self.restic(self.hub, self.root / "repository", "--no-cache", "restore", "latest", "--target", self.copies)
        return super().received()

    def restic(self, place, repository, *arguments):
        settings = {"PATH": os.environ["PATH"], "RESTIC_PASSWORD": "public", "RESTIC_CACHE_DIR": self.root / "cache"}
        place.run("restic", "--quiet", "--repo", repository, *arguments, env=settings)


class Mosquitto(Sender):
    """A broker on the gateway bridges each file to one on the hub, as a message at QoS 1, without TLS."""

    name = "mosquitto"
    encode = decode = ["cat"]

    def prepare(self):
        common = ["user root", "allow_anonymous true", f"listener {PORT}"]
        self.hub.serve("mosquitto", "-c", self.configure("hub.conf", *common))
        bridge = ["connection up", f"address {self.hub.ip}:{PORT}", "notifications false", "topic # out 1"]
        self.bridge = self.configure("gateway.conf", *common, *bridge)
        self.messages = {path.name: self.gateway.run(*self.encode, path) for path in sorted(self.files.iterdir())}
        self.heard = self.root / "heard"
        with open(self.heard, "wb") as heard:
            listen = ["-t", "#", "-q", "1", "-F", "%t %x", "-C", len(self.messages)]
            self.listener = self.hub.start("mosquitto_sub", "-p", PORT, *listen, stdout=heard)

    def send(self):
        self.gateway.serve("mosquitto", "-c", self.bridge)
        for name, message in self.messages.items():
            self.gateway.run("mosquitto_pub", "-p", PORT, "-t", name, "-q", "1", "-s", input=message)
        self.listener.wait(self.settings.timeout)

    def received(self):
        lines = map(str.split, self.heard.read_text().splitlines())
        return {name: self.hub.run(*self.decode, input=bytes.fromhex(message)) for name, message in lines}


class MosquittoWithZstd(Mosquitto):
    name = "mosquitto, zstd 19"
    encode, decode = ["zstd", "-19", "-c"], ["zstd", "-dc"]


SENDERS = [Blindmesh, Rsync, PlainRsync, Syncthing, Restic, Mosquitto, MosquittoWithZstd]
