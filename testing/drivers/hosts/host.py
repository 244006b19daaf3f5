"""The steps that run one host's nodes."""

import os
import shutil
import subprocess
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path

from common.node import CommandFailed
from common.steps import exit_on_sigterm
from common.waiting import side_by_side, wait_until

from . import survey, workload
from .local import Local, cost_of
from .records import short
from .script import Script

FOUNDER = "analyst-0"
START_TIME_FILE = "links-up-at"
POLL_S = 0.5
POLLS_PER_METER = 4
MEETING_S = 1200
# Publishing mostly waits for the radio.
PUBLISHERS_PER_CORE = 4


def start(arguments):
    """Publishes this host's history, saves its backlog offline, plays from the agreed time, and runs until SIGTERM."""
    with ExitStack() as running:
        host = Host(arguments, running)
        host.install()
        host.start_core()
        host.publish_history()
        host.start_gateways()
        side_by_side(host.save_backlog, host.gateways, os.cpu_count())
        host.run("ready", is_resumed=False)


def begin(arguments):
    """Tells this host when the clock starts."""
    draft = arguments.data / f"{START_TIME_FILE}.new"
    draft.write_text(str(arguments.at))
    draft.rename(arguments.data / START_TIME_FILE)
    sync_disk_of(arguments.data)


def sync_disk_of(folder: Path) -> None:
    """No other disk is synced, since a test beside this one may be about to cut that one's power."""
    subprocess.run(["sync", "--file-system", folder], check=True)


def restart(arguments):
    """After a crash or a power cut, records what the archives' disks kept, and runs the nodes again."""
    with ExitStack() as running:
        host = Host(arguments, running)
        for archive in (member for member in host.core if member.role == "archive"):
            began = time.time()
            host.recorder.write(
                "kept", archive.name, began, held=list(map(short, survey.held(host.nodes[archive.name])))
            )
        host.start_core()
        host.start_gateways()
        host.run("restarted", is_resumed=True)


class Host(Local):
    def install(self):
        def join(member):
            node = self.nodes[member.name]
            shutil.copytree(self.arguments.plan / "nodes" / member.name, node.folder)
            if member.name != FOUNDER:
                node.output("join", self.arguments.plan / f"{member.role}.ticket")

        side_by_side(join, self.members, os.cpu_count())
        # A power cut is to test what the nodes wrote, and not the copies made here.
        sync_disk_of(self.arguments.data)
        if self.arguments.at:
            begin(self.arguments)

    def start_core(self):
        self.connect([member.name for member in self.core])
        self.start_all(self.core)

    def start_gateways(self):
        self.start_all(self.gateways)
        side_by_side(self.follow, self.gateways, os.cpu_count())

    def publish_history(self):
        """Each gateway publishes its history on its own link, in a process that then ends."""

        def publish(gateway):
            self.connect([gateway.name])
            self.start(gateway)
            for first in range(0, gateway.history, self.plan.per_sync):
                numbers = range(first, min(gateway.history, first + self.plan.per_sync))
                self.save(gateway.name, "history", self.files(gateway, "history", numbers))
                node = self.nodes[gateway.name]
                wait_until(f"{gateway.name} to sync", lambda: node.sync(MEETING_S), MEETING_S, POLL_S)
            self.nodes[gateway.name].stop()
            self.disconnect([gateway.name])

        writers = [gateway for gateway in self.gateways if gateway.history]
        side_by_side(publish, writers, PUBLISHERS_PER_CORE * os.cpu_count())

    def save_backlog(self, gateway):
        if gateway.backlog:
            self.save(gateway.name, "backlog", self.files(gateway, "backlog", range(gateway.backlog)))

    def files(self, gateway, phase, numbers):
        return workload.files(self.plan.seed, gateway.name, phase, numbers, self.plan.sizes[phase])

    def run(self, greeting, is_resumed):
        script, start_time = Script(self, self.running), self.arguments.data / START_TIME_FILE
        exit_on_sigterm(0)
        has_ended = threading.Event()
        self.running.callback(has_ended.set)
        threading.Thread(target=self.keep_records, args=[has_ended], daemon=True).start()
        self.recorder.make_durable()
        print(greeting, flush=True)
        while not start_time.exists():
            time.sleep(POLL_S)
        self.record_disks("began", [member.name for member in self.core if member.role == "archive"])
        script.play(float(start_time.read_text()), is_resumed)
        self.record_meters(self.gateways)
        filling = self.core
        while True:
            filling = [it for it in filling if self.nodes[it.name].process and not self.note_if_complete(it)]
            time.sleep(POLL_S)

    def keep_records(self, has_ended):
        while True:
            self.record_meters(self.core)
            for _ in range(POLLS_PER_METER):
                if has_ended.wait(POLL_S):
                    return
                self.record_crashes()
                self.recorder.make_durable()

    def note_if_complete(self, member):
        try:
            is_complete = survey.has_everything(self.plan, member, self.nodes[member.name].status())
        except CommandFailed as error:
            print(error, file=sys.stderr)
            return False
        if is_complete:
            self.recorder.write("complete", member.name, **cost_of(self.nodes[member.name]))
        return is_complete
