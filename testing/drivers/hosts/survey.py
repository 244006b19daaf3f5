"""The last step on each host: what its nodes have, once the faults are over."""

import os
import time

from common.node import Node
from common.waiting import holds_within, side_by_side

from .plan import Plan
from .records import Recorder, digest_of_get, short

SYNC_S = 10
DAMAGE_FOUND = 3
# A read mostly waits for the network.
READS_AT_ONCE = 8


def survey(arguments):
    """Waits for this host's nodes to converge, then records what they hold and what they can read."""
    plan, recorder = Plan.load(arguments.plan), Recorder(arguments.out)
    members = plan.on(arguments.host)
    nodes = {member.name: Node(arguments.binary, arguments.data / member.name) for member in members}
    deadline = time.monotonic() + arguments.settle

    def settle(member):
        return holds_within(
            deadline - time.monotonic(), lambda: is_settled(plan, member, nodes[member.name]), poll_s=1
        )

    settled = side_by_side(settle, members)
    for member in members:
        recorder.write("survey", member.name, **examine(plan, member, nodes[member.name]))
    recorder.make_durable()
    print(f"surveyed {len(members)} nodes, of which {sum(settled)} had everything")


def has_everything(plan, member, status):
    return status["objects"]["held" if member.role == "archive" else "known"] >= plan.objects()


def is_settled(plan, member, node):
    """A gateway hears of the others' objects only when it syncs."""
    caught_up = member.role != "gateway" or node.sync(SYNC_S)
    return caught_up and has_everything(plan, member, node.status())


def held(node):
    """The objects that a node has, once it has checked every byte on its disk."""
    node.output("verify", accept=(0, DAMAGE_FOUND))
    return [line["id"] for line in node.lines("ls") if line["held"]]


def examine(plan, member, node):
    def digests(ids, flags, at_once):
        return dict(
            zip(map(short, ids), side_by_side(lambda id: digest_of_get(node, *flags, id), ids, at_once))
        )

    status = node.status()
    facts = dict(roster=status["roster"]["digest"], objects=status["objects"]["digest"])
    if member.role == "analyst":
        share = plan.shared_out(line["id"] for line in node.lines("ls"))[member.name]
        return dict(facts, plain=digests(share, [], READS_AT_ONCE))
    ids = held(node)
    sealed = digests(plan.sample(ids), ["--raw"], os.cpu_count()) if member.role == "archive" else {}
    return dict(facts, held=list(map(short, ids)), sealed=sealed)
