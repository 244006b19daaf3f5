"""Checks the merged records against the promises. Each check yields the ways in which it was broken."""

from collections import Counter, defaultdict
from signal import SIGKILL

COPIES = 3
# A claim this close to a restart may have come after it, by another host's clock.
CLOCK_ERROR_S = 0.2


class Evidence:
    def __init__(self, plan, records, lost_hosts):
        self.plan, self.records = plan, records
        self.lost = {member.name for member in plan.members if member.host in lost_hosts} | plan.destroyed()
        self.survivors = [member for member in plan.members if member.name not in self.lost]
        self.surveys = {
            name: survey for name, survey in records.last("survey").items() if name not in self.lost
        }
        self.saved = {
            id: dict(facts, gateway=record["node"], phase=record["phase"], at=record["at"])
            for record in records.every("saved")
            for id, facts in record["objects"].items()
        }
        self.new = {id: facts for id, facts in self.saved.items() if facts["phase"] != "history"}
        self.held = {
            name: self.really_held(survey) for name, survey in self.surveys.items() if "held" in survey
        }
        self.anywhere = set().union(*self.held.values())
        self.archive_names = {key: a.name for a in plan.of("archive") for key in (a.name, a.id)}
        self.copies = Counter(id for a in plan.of("archive") for id in self.held.get(a.name, ()))

    def really_held(self, survey):
        """What a node lists, less what it could not produce byte for byte."""

        def is_intact(id, digest):
            return digest is not None and self.saved.get(id, {}).get("sealed") in (digest, None)

        return set(survey["held"]) - {
            id for id, digest in survey["sealed"].items() if not is_intact(id, digest)
        }

    def holders(self, claim):
        return {self.archive_names[holder] for holder in claim["holders"] if holder in self.archive_names}

    def gaps(self):
        """Evidence that is missing, without which a check could pass by default."""
        saved = Counter(facts["gateway"] for facts in self.saved.values() if facts["phase"] != "live")
        written = Counter(facts["gateway"] for facts in self.new.values() if facts["phase"] == "live")
        for gateway in (Counter(gateway for _, gateway in self.plan.writes) - written).keys() - self.interrupted():
            yield f"{gateway} has no record of some of its live writes"
        for member in self.survivors:
            if member.name not in self.surveys:
                yield f"{member.name} on {member.host} was not surveyed"
            if saved[member.name] != (planned := member.history + member.backlog):
                yield f"{member.name} on {member.host} has no record of saving its {planned} objects"

    def interrupted(self):
        """The nodes that were lost, and the gateways that were restarted."""
        starts = Counter(record["node"] for record in self.records.every("up"))
        return self.lost | {name for name, count in starts.items() if count > 1}


def saved(evidence):
    for id, facts in evidence.saved.items():
        if id not in evidence.anywhere and facts["gateway"] not in evidence.lost:
            yield f"{id}, saved by {facts['gateway']}, is nowhere"


def replicated(evidence):
    """Sync refills an archive that forgot, so claims are also held against what it kept through each cut."""
    restarts = [(kept["node"], kept["at"], set(kept["held"])) for kept in evidence.records.every("kept")]
    for claim in evidence.records.every("replicated"):
        holders, ids = evidence.holders(claim), set(claim["ids"])
        if len(holders) < COPIES:
            yield f"{claim['node']} called {len(ids)} objects replicated on only {sorted(holders)}"
        for holder in holders & evidence.held.keys():
            for id in ids - evidence.held[holder]:
                yield f"{holder} signed for {id}, and lacks it"
        for archive, restarted_at, kept in restarts:
            if archive in holders and claim["at"] < restarted_at - CLOCK_ERROR_S:
                yield from (f"{archive} signed for {id}, and lacked it at its restart" for id in ids - kept)


def converges(evidence):
    for digest in ("roster", "objects"):
        if len(views := {survey[digest] for survey in evidence.surveys.values()}) > 1:
            yield f"members have {len(views)} different digests of the {digest}"
    yield from short_of_copies(evidence) if evidence.plan.copies else short_of_everything(evidence)
    # SIGTERM, after which a node exits with 0, and SIGKILL are faults that the operator may inflict.
    for record in evidence.records.every("exited"):
        if record["code"] not in (0, -SIGKILL):
            yield f"{record['node']} ended unasked, with {record['code']}"
    yield from never_replicated(evidence)


def short_of_everything(evidence):
    for archive in evidence.plan.of("archive"):
        if missing := evidence.anywhere - evidence.held.get(archive.name, evidence.anywhere):
            yield f"{archive.name} lacks {len(missing)} objects"


def short_of_copies(evidence):
    """The others wait for a lost archive for longer than a run lasts, unless that leaves fewer than three."""
    lost = sum(archive.name in evidence.lost for archive in evidence.plan.of("archive"))
    fewest = max(COPIES, evidence.plan.copies - lost)
    for id in evidence.anywhere:
        if evidence.copies[id] < fewest:
            yield f"{id} is on {evidence.copies[id]} archives, and not {fewest}"


def never_replicated(evidence):
    """A gateway that was stopped may have taken an event with it. Any other must report every object."""
    if sum(member.role == "archive" for member in evidence.survivors) < COPIES:
        return
    interrupted = evidence.interrupted()
    reported = {id for claim in evidence.records.every("replicated") for id in claim["ids"]}
    for id, facts in evidence.new.items():
        if id not in reported and facts["gateway"] not in interrupted:
            yield f"{facts['gateway']} never reported {id} replicated"


def reads(evidence):
    """A fault may cost a live read its answer, but may not give it a wrong one."""
    expected, by_station = {}, defaultdict(list)
    for id, facts in evidence.saved.items():
        expected[id] = expected[facts["name"]] = facts["plain"]
        if id in evidence.anywhere:
            by_station[facts["gateway"]].append(id)
    for analyst in evidence.surveys.keys() & {member.name for member in evidence.plan.of("analyst")}:
        got = evidence.surveys[analyst]["files"] | evidence.surveys[analyst]["plain"]
        ids = [id for station in evidence.plan.stations_read_by(analyst) for id in by_station[station]]
        for asked in {*got, *evidence.plan.sample(ids), *(evidence.saved[id]["name"] for id in ids)}:
            if got.get(asked) != expected.get(asked):
                yield f"{analyst} {'read other bytes for' if got.get(asked) else 'could not read'} {asked}"
    for read in evidence.records.every("read"):
        if read["plain"] not in (None, expected.get(read["name"])):
            yield f"a live read by {read['node']} gave other bytes for {read['name']}"


def check(evidence):
    """Each promise's verdict, and the ways in which it was broken."""
    is_exercised = {
        saved: evidence.saved,
        replicated: evidence.records.every("replicated"),
        converges: evidence.surveys,
        reads: any(survey.get("plain") for survey in evidence.surveys.values()),
    }
    broken = {promise.__name__: list(promise(evidence)) for promise in is_exercised}
    verdicts = {
        promise.__name__: "broken" if broken[promise.__name__] else "held" if exercised else "untested"
        for promise, exercised in is_exercised.items()
    }
    return verdicts, broken
