"""The drain's figures, as testing/workloads/README.md defines them. Each wait is timed on one host's clock."""

import math
from collections import defaultdict

FLOOR_ROUND_TRIPS = 4


def percentile(values, share):
    return sorted(values)[math.ceil(share * len(values)) - 1] if values else math.nan


def ratio(over, under):
    return over / under if under else math.nan


def drains(evidence, path_rtt_s):
    """For each gateway, the (wait, floor) of each of its objects, in the order of their replication.

    An object that was never reported waits forever, unless its gateway was lost.
    """
    replicated_at, sizes = {}, defaultdict(dict)
    for claim in reversed(evidence.records.every("replicated")):
        replicated_at.update(dict.fromkeys(claim["ids"], claim["at"]))
    for id, facts in evidence.saved.items():
        if id in replicated_at or facts["gateway"] not in evidence.lost:
            sizes[facts["gateway"]][id] = facts["size"]

    ups = evidence.records.first("up")
    for gateway in evidence.plan.of("gateway"):
        up_at = ups.get(gateway.name, {}).get("at", -math.inf)
        floor, drain = FLOOR_ROUND_TRIPS * (gateway.rtt_s + path_rtt_s), []
        for id in sorted(sizes[gateway.name], key=lambda id: replicated_at.get(id, math.inf)):
            floor += ratio(8 * sizes[gateway.name][id], gateway.bits_per_s)
            drain.append((replicated_at.get(id, math.inf) - up_at, floor))
        if drain:
            yield drain


def until_complete(evidence, role):
    """From the first link-up until the last survivor of this role had everything, across hosts' clocks."""
    complete, ups = evidence.records.first("complete"), evidence.records.every("up")
    times = [complete.get(m.name, {}).get("at", math.inf) for m in evidence.survivors if m.role == role]
    return max(times) - ups[0]["at"] if times and ups else math.nan


def link_bytes(evidence):
    """Up to each gateway's last receipt. A restart begins its meter afresh."""
    total, meters = 0, {}
    for record in sorted(
        evidence.records.every("up") + evidence.records.every("replicated"), key=lambda r: r["at"]
    ):
        reading = record.get("link_bytes", 0)
        total += max(0, reading - meters.get(record["node"], 0))
        meters[record["node"]] = reading
    return total


def most(evidence, role, cost):
    """The largest cost of any node of this role, by the time that its part of the drain was done."""
    names = {member.name for member in evidence.plan.of(role)}
    records = evidence.records.every("complete") + evidence.records.every("replicated")
    return max((it[cost] for it in records if it["node"] in names and cost in it), default=math.nan)


def figures(evidence, path_rtt_s):
    """An unshaped gateway has no floor, so any figure that would need one is not a number."""
    by_gateway = list(drains(evidence, path_rtt_s))
    waits, floors = ([pair[n] for drain in by_gateway for pair in drain] for n in (0, 1))
    has_floors = floors and not any(map(math.isnan, floors))
    floor_p99 = percentile(floors, 0.99) if has_floors else math.nan
    ups = evidence.records.first("up").values()
    return dict(
        objects=len(evidence.saved),
        never_replicated=waits.count(math.inf),
        wait_s=dict(p50=percentile(waits, 0.5), p99=percentile(waits, 0.99), max=percentile(waits, 1)),
        floor_p99_s=floor_p99,
        p99_over_floor=ratio(percentile(waits, 0.99), floor_p99),
        worst_gateway_over_floor=max(ratio(*drain[-1]) for drain in by_gateway) if has_floors else math.nan,
        converged_s=until_complete(evidence, "archive"),
        catalog_s=until_complete(evidence, "analyst"),
        link_bytes_per_payload_byte=ratio(
            link_bytes(evidence), sum(f["size"] for f in evidence.saved.values())
        ),
        archive_cpu_s=most(evidence, "archive", "cpu_s"),
        peak_rss_mib={role: most(evidence, role, "rss_mib") for role in ("gateway", "archive", "analyst")},
        latest_link_up_s=max((up["at"] - up["agreed_at"] for up in ups), default=math.nan),
    )
