"""Syncthing's side of the comparison, with archives as untrusted devices.

Each gateway has one send-only folder, which it shares encrypted with every archive, and the archives
share those folders with each other. Every setting that we found to speed it up is on, and so is fsync.
"""

import json
import os
import re
import secrets
import subprocess
import time
import urllib.request
import xml.etree.ElementTree as ET
from functools import partial

from common.node import end
from common.waiting import side_by_side, wait_until

# Syncthing holds back a redial that comes soon after the last, which is no part of a drain.
REDIAL_HOLD_S = 6

OPTIONS = dict(
    # Talk to nothing but the peers on loopback.
    globalAnnounceEnabled=False,
    localAnnounceEnabled=False,
    relaysEnabled=False,
    natEnabled=False,
    stunKeepaliveStartS=0,
    announceLANAddresses=False,
    urAccepted=-1,
    crashReportingEnabled=False,
    autoUpgradeIntervalH=0,
    startBrowser=False,
    # Go as fast as possible.
    reconnectionIntervalS=5,
    setLowPriority=False,
    progressUpdateIntervalS=-1,
    maxFolderConcurrency=-1,
    databaseTuning="large",
)
FOLDER_OPTIONS = dict(
    disableFsync=False,
    maxConcurrentWrites=16,
    copiers=8,
    pullerMaxPendingKiB=262144,
    caseSensitiveFS=True,
    scanProgressIntervalS=-1,
    weakHashThresholdPct=101,
)


def element(parent, tag, children=(), **attributes):
    """Appends <tag attributes...>, with a text child for each entry of `children`."""

    def text(value):
        return str(value).lower() if isinstance(value, bool) else str(value)

    node = ET.SubElement(parent, tag, {name: text(value) for name, value in attributes.items()})
    for name, value in dict(children).items():
        ET.SubElement(node, name).text = text(value)
    return node


class Device:
    """One Syncthing process."""

    def __init__(self, root, name, ports, ip="127.0.0.1"):
        self.name, self.home, self.data = name, root / name / "home", root / name / "data"
        self.address, self.api_address = f"{ip}:{next(ports)}", f"127.0.0.1:{next(ports)}"
        self.prefix = []
        self.api_key = secrets.token_hex(16)
        self.process = None
        generated = subprocess.check_output(
            ["syncthing", "generate", f"--home={self.home}", "--no-default-folder", "--skip-port-probing"],
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.id = re.search(r"(\w{7}-){7}\w{7}", generated)[0]

    def configure(self, dials, accepts, kind, folders):
        """`folders` maps a folder's id to the password for each peer that shares it."""
        config = ET.Element("configuration", version="36")
        for folder_id, passwords in folders.items():
            (self.data / folder_id / ".stfolder").mkdir(parents=True)
            folder = element(
                config,
                "folder",
                FOLDER_OPTIONS,
                id=folder_id,
                path=self.data / folder_id,
                type=kind,
                rescanIntervalS=0,
                fsWatcherEnabled=False,
            )
            for peer, password in {self: "", **passwords}.items():
                element(folder, "device", dict(encryptionPassword=password), id=peer.id)
        for peer in [self, *dials, *accepts]:
            address = f"tcp://{peer.address}" if peer in dials else "dynamic"
            element(
                config, "device", dict(address=address), id=peer.id, name=peer.name, compression="metadata"
            )
        element(config, "gui", dict(address=self.api_address, apikey=self.api_key), enabled=True, tls=False)
        element(config, "options", dict(OPTIONS, listenAddress=f"tcp://{self.address}"))
        ET.ElementTree(config).write(self.home / "config.xml")

    def start(self, proxy=None):
        environment = {name: value for name, value in os.environ.items() if "proxy" not in name.lower()}
        if proxy:
            environment.update(all_proxy=proxy, ALL_PROXY_NO_FALLBACK="1")
        with open(self.home / "log", "ab") as log:
            self.process = subprocess.Popen(
                [
                    *self.prefix,
                    "syncthing",
                    "serve",
                    f"--home={self.home}",
                    "--no-browser",
                    "--no-restart",
                    "--no-upgrade",
                    "--no-default-folder",
                ],
                stdout=log,
                stderr=log,
                env=environment,
            )
        wait_until(f"{self.name} to start", self.answers)

    def stop(self):
        if self.process:
            end(self.process)

    def api(self, path, method="GET"):
        request = urllib.request.Request(
            f"http://{self.api_address}/rest/{path}", method=method, headers={"X-API-Key": self.api_key}
        )
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(request, timeout=600) as response:
            return json.loads(response.read() or "null")

    def answers(self):
        try:
            return bool(self.api("system/ping"))
        except OSError:
            return False

    def connections(self):
        return sum(peer["connected"] for peer in self.api("system/connections")["connections"].values())

    def holds(self, folder_id, count):
        status = self.api(f"db/status?folder={folder_id}")
        return status["needTotalItems"] == 0 and status["inSyncFiles"] == count

    def files_on_disk(self):
        return sum(len(files) for path, _, files in os.walk(self.data) if ".stfolder" not in path)


def share(gateways, archives):
    for gateway in gateways:
        passwords = dict.fromkeys(archives, secrets.token_hex(16))
        gateway.configure(archives, [], "sendonly", {gateway.name: passwords})
    for n, archive in enumerate(archives):
        earlier, later = archives[:n], archives[n + 1 :]
        folders = {g.name: dict.fromkeys([g, *earlier, *later], "") for g in gateways}
        archive.configure(earlier, later + gateways, "receiveencrypted", folders)


class Syncthing:
    name = "syncthing"

    def __init__(self, root, settings, ports):
        self.settings = settings
        self.gateways = [Device(root, f"gateway-{n}", ports) for n in range(settings.gateways)]
        self.archives = [Device(root, f"archive-{n}", ports) for n in range(settings.archives)]
        share(self.gateways, self.archives)

    @staticmethod
    def version():
        return subprocess.check_output(["syncthing", "--version"], text=True).split()[1]

    def start(self, shaper):
        """Archives learn each folder's token on first contact, so that happens before the clock starts."""
        shaper.up()
        side_by_side(Device.start, self.archives)
        side_by_side(lambda pair: Device.start(*pair), zip(self.gateways, shaper.proxies))
        other_archives = len(self.archives) - 1
        self.wait_for_connections(other_archives + len(self.gateways))
        time.sleep(REDIAL_HOLD_S)
        side_by_side(lambda gateway: gateway.api("system/pause", "POST"), self.gateways)
        self.wait_for_connections(other_archives)
        time.sleep(REDIAL_HOLD_S)

    def wait_for_connections(self, count):
        wait_until(
            f"each archive to have {count} connections",
            lambda: all(archive.connections() == count for archive in self.archives),
            seconds=300,
        )

    def save_offline(self, files_of):
        """Writing and hashing are off the clock, as sealing is for blindmesh."""

        def save(number):
            gateway = self.gateways[number]
            for name, content in files_of(number):
                (gateway.data / gateway.name / name).write_bytes(content)
            gateway.api(f"db/scan?folder={gateway.name}", "POST")

        side_by_side(save, range(len(self.gateways)))

    def drain(self):
        side_by_side(lambda gateway: gateway.api("system/resume", "POST"), self.gateways)
        files_each = self.settings.objects // len(self.gateways)
        for archive in self.archives:
            for gateway in self.gateways:
                wait_until(
                    f"{archive.name} to hold the files of {gateway.name}",
                    partial(archive.holds, gateway.name, files_each),
                    self.settings.timeout,
                )

    def copies_on_disk(self):
        return sum(archive.files_on_disk() for archive in self.archives)

    def stop(self):
        side_by_side(Device.stop, self.gateways + self.archives)
