"""The first step, on any one machine."""

import tomllib
from itertools import cycle

from common.node import Node, admit

from . import workload as workloads
from .plan import Member, Plan


def prepare(arguments):
    """Enrols a fleet for these hosts, and writes a plan to copy to each of them."""
    workload = tomllib.loads(arguments.workload.read_text())
    plan = Plan(
        workload["name"],
        list(place(workload, arguments)),
        workload["seed"],
        workloads.backlog_size(workload),
        workloads.not_applied(workload),
        arguments.sample,
    )
    arguments.plan.mkdir(parents=True, mode=0o700)
    enrol(plan, arguments)
    plan.save(arguments.plan)
    print(
        f"Planned {len(plan.members)} nodes and {plan.objects()} objects "
        f"on {len({member.host for member in plan.members})} hosts, in {arguments.plan}"
    )


def place(workload, arguments):
    """Deals the gateways out like cards, so that each host gets busy and quiet ones."""
    for n, host in enumerate(arguments.archive_hosts):
        yield Member(f"archive-{n}", "archive", host.partition("@")[0], port=arguments.first_port + n)
    for n, host in zip(
        range(workload["fleet"]["analysts"]), cycle(arguments.analyst_hosts or arguments.gateway_hosts)
    ):
        yield Member(f"analyst-{n}", "analyst", host)
    gateways = arguments.gateways or workload["fleet"]["gateways"]
    counts = workloads.backlog_counts(workload, gateways, arguments.scale)
    for n, host in zip(range(gateways), cycle(arguments.gateway_hosts)):
        rtt_s, bits_per_s = workloads.link_of(workload, f"gateway-{n}")
        yield Member(f"gateway-{n}", "gateway", host, rtt_s=rtt_s, bits_per_s=bits_per_s, backlog=counts[n])


def enrol(plan, arguments):
    """Nodes join on their hosts, so that the plan holds one roster for each role and not for each node."""

    def node(member):
        return Node(arguments.binary, arguments.plan / "nodes" / member.name)

    def whereabouts(archive, host):
        site = host.partition("@")[2]
        return ["--address", f"{archive.host}:{archive.port}", *(["--site", site] if site else [])]

    founder, *analysts = map(node, plan.of("analyst"))
    founder.output("init", "--name", founder.name)
    newcomers = {
        "archive": [
            (node(a), whereabouts(a, host)) for a, host in zip(plan.of("archive"), arguments.archive_hosts)
        ],
        "analyst": [(analyst, []) for analyst in analysts],
        "gateway": [(node(gateway), []) for gateway in plan.of("gateway")],
    }
    for role, requests in newcomers.items():
        if requests:
            admit(founder, role, requests, arguments.plan / f"{role}.ticket")
    ids = {line["name"]: line["id"] for line in founder.lines("members")}
    for member in plan.members:
        member.id = ids[member.name]
