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
    replicated_at, saves = {}, defaultdict(dict)
    for claim in reversed(evidence.records.every("replicated")):
        replicated_at.update(dict.fromkeys(claim["ids"], claim["at"]))
    for id, facts in evidence.new.items():
        if id in replicated_at or facts["gateway"] not in evidence.lost:
            saves[facts["gateway"]][id] = facts

    ups = evidence.records.first("up")
    nearest_s = path_rtt_s + min((it.rtt_s for it in evidence.plan.of("archive") if it.port), default=0)
    for gateway in evidence.plan.of("gateway"):
        up_at = ups.get(gateway.name, {}).get("at", -math.inf)
        # When an ideal link would be done with all so far, and how long it would have been busy.
        free_at, busy_s, drain = -math.inf, 0, []
        for id, facts in sorted(saves[gateway.name].items(), key=lambda it: replicated_at.get(it[0], math.inf)):
            start = max(up_at, facts["at"])
            own_s = ratio(8 * facts["size"], gateway.bits_per_s_up or gateway.bits_per_s)
            free_at, busy_s = max(free_at, start) + own_s, busy_s + own_s
            floor = FLOOR_ROUND_TRIPS * (gateway.rtt_s + nearest_s) + min(busy_s, free_at - start)
            drain.append((replicated_at.get(id, math.inf) - start, floor))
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
        if record["kind"] == "replicated":
            total += max(0, reading - meters.get(record["node"], 0))
        meters[record["node"]] = reading
    return total


def most(evidence, role, cost, kinds=("complete", "replicated")):
    """The largest cost of any node of this role, in the records of these kinds."""
    names = {member.name for member in evidence.plan.of(role)}
    records = [record for kind in kinds for record in evidence.records.every(kind)]
    return max((it[cost] for it in records if it["node"] in names and cost in it), default=math.nan)


def stored_bytes(evidence):
    """What the archives' files grew by, from the clock's start until they were surveyed or destroyed."""
    ends = evidence.records.last("survey") | evidence.records.first("destroyed")
    starts = evidence.records.first("began")
    return sum(ends[name]["disk_bytes"] - starts[name]["disk_bytes"] for name in starts.keys() & ends.keys())


def live_reads(evidence):
    reads = evidence.records.every("read")
    took = [read["took_s"] for read in reads if read["plain"]]
    return dict(asked=len(reads), certain=len(took), p50_s=percentile(took, 0.5), p99_s=percentile(took, 0.99))


def figures(evidence, path_rtt_s):
    """An unshaped gateway has no floor, so any figure that would need one is not a number."""
    by_gateway = list(drains(evidence, path_rtt_s))
    waits, floors = ([pair[n] for drain in by_gateway for pair in drain] for n in (0, 1))
    has_floors = floors and not any(map(math.isnan, floors))
    floor_p99 = percentile(floors, 0.99) if has_floors else math.nan
    ups = evidence.records.first("up").values()
    payload = sum(facts["size"] for facts in evidence.new.values())
    copies = [evidence.copies[id] for id in evidence.saved.keys() & evidence.anywhere]
    with_meters = ("complete", "replicated", "meter")
    return dict(
        objects=len(evidence.saved),
        never_replicated=waits.count(math.inf),
        wait_s=dict(p50=percentile(waits, 0.5), p99=percentile(waits, 0.99), max=percentile(waits, 1)),
        floor_p99_s=floor_p99,
        p99_over_floor=ratio(percentile(waits, 0.99), floor_p99),
        worst_gateway_over_floor=max(ratio(*drain[-1]) for drain in by_gateway) if has_floors else math.nan,
        converged_s=until_complete(evidence, "archive"),
        catalog_s=until_complete(evidence, "analyst"),
        link_bytes_per_payload_byte=ratio(link_bytes(evidence), payload),
        stored_per_byte=ratio(stored_bytes(evidence), payload),
        copies=dict(fewest=min(copies, default=0), mean=ratio(sum(copies), len(copies)), most=max(copies, default=0)),
        live_reads=live_reads(evidence),
        archive_cpu_s=most(evidence, "archive", "cpu_s"),
        peak_rss_mib={it: most(evidence, it, "rss_mib", with_meters) for it in ("gateway", "archive", "analyst")},
        latest_link_up_s=max((up["at"] - up["agreed_at"] for up in ups), default=math.nan),
    )
