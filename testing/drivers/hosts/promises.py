"""Checks the merged records against the promises. Each check yields the ways in which it was broken."""

from collections import Counter
from signal import SIGKILL

COPIES = 3
# A claim this close to a restart may have come after it, by another host's clock.
CLOCK_ERROR_S = 0.2


class Evidence:
    def __init__(self, plan, records, lost_hosts):
        self.plan, self.records = plan, records
        self.survivors = [member for member in plan.members if member.host not in lost_hosts]
        self.lost = {member.name for member in plan.members if member.host in lost_hosts}
        self.surveys = {
            name: survey for name, survey in records.last("survey").items() if name not in self.lost
        }
        self.saved = {
            id: dict(facts, gateway=record["node"])
            for record in records.every("saved")
            for id, facts in record["objects"].items()
        }
        self.held = {
            name: self.really_held(survey) for name, survey in self.surveys.items() if "held" in survey
        }
        self.anywhere = set().union(*self.held.values())
        self.archive_names = {key: a.name for a in plan.of("archive") for key in (a.name, a.id)}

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
        saved = self.records.last("saved")
        for member in self.survivors:
            if member.name not in self.surveys:
                yield f"{member.name} on {member.host} was not surveyed"
            if (
                member.role == "gateway"
                and len(saved.get(member.name, {}).get("objects", ())) != member.backlog
            ):
                yield f"{member.name} on {member.host} has no record of saving its {member.backlog} objects"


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
    for archive in evidence.plan.of("archive"):
        if missing := evidence.anywhere - evidence.held.get(archive.name, evidence.anywhere):
            yield f"{archive.name} lacks {len(missing)} objects"
    # SIGTERM, after which a node exits with 0, and SIGKILL are faults that the operator may inflict.
    for record in evidence.records.every("exited"):
        if record["code"] not in (0, -SIGKILL):
            yield f"{record['node']} ended unasked, with {record['code']}"
    yield from never_replicated(evidence)


def never_replicated(evidence):
    """A gateway that was stopped may have taken an event with it. Any other must report every object."""
    if sum(member.role == "archive" for member in evidence.survivors) < COPIES:
        return
    starts = Counter(record["node"] for record in evidence.records.every("up"))
    reported = {id for claim in evidence.records.every("replicated") for id in claim["ids"]}
    for id, facts in evidence.saved.items():
        if id not in reported and facts["gateway"] not in evidence.lost and starts[facts["gateway"]] <= 1:
            yield f"{facts['gateway']} never reported {id} replicated"


def reads(evidence):
    for analyst, share in evidence.plan.shared_out(evidence.saved.keys() & evidence.anywhere).items():
        for id in share if analyst in evidence.surveys else ():
            got = evidence.surveys[analyst]["plain"].get(id)
            if got != evidence.saved[id]["plain"]:
                yield f"{analyst} {'read other bytes for' if got else 'could not read'} {id}"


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
