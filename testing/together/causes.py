"""The only excuses for a warning, each of which a document lists, and the words by which a warning names its own."""

from typing import NamedTuple


class Cause(NamedTuple):
    """A reason for which a read may warn."""

    what: str
    may_refuse: bool = False
    may_be_older: bool = False


# READING.md, "Is the answer whole?"
DARK = Cause("one or two archives of at most five are dark, or catching up")
PARTED = Cause("too many archives are dark for a certain read", may_refuse=True, may_be_older=True)
OFFLINE = Cause("no archive is in reach", may_refuse=True, may_be_older=True)
ABANDONED = Cause("the gateway was wiped or removed before it had sent everything")
ROTTED = Cause("objects rotted on their gateway", may_refuse=True)
GAP = Cause("a part of the file may be missing or hidden", may_refuse=True)
# DESIGN.md, "Logs and versions"
UNORDERED = Cause("two disks wrote the name, and neither had heard of the other")
COPIED = Cause("the same, and one was restored or cloned, so the guess may be wrong", may_be_older=True)
LATE = Cause("a replaced gateway's write came too late for its replacement to have heard of it")
OTHER_ROWS = Cause("another disk's file had rows that this one lacks")
# WATCHING.md, "When a file is moved"
SHARED = Cause("a later file has some of this one's rows, or cannot be compared with it")
# DESIGN.md, "The roster", rule 6
SUSPECT = Cause("a later version is suspect")
LAPSED = Cause("a removed admin had retracted it")
SAVED_AGAIN = Cause("another file, or another disk, has saved retracted rows again")
LEFT_OUT = Cause("a listing leaves out names whose versions are all suspect or retracted")

# What a read may say, and the causes of which one must then stand. A warning in other words has no excuse.
WORDS = {
    "You still have all that was replicated": [DARK, PARTED, OFFLINE],
    "What is missing here may be there": [DARK, PARTED, OFFLINE],
    "archives are dark": [PARTED, OFFLINE],
    "missing: this machine is behind": [PARTED, OFFLINE],
    "is not among what is at hand, though it may exist": [PARTED, OFFLINE],
    "is no archive in reach": [OFFLINE],
    "No archive was asked": [OFFLINE],
    "which this machine has not fetched yet": [OFFLINE],
    "was removed, wiped or copied": [ABANDONED],
    "damaged them": [ROTTED],
    "or on archives that are not in reach": [PARTED, OFFLINE],
    "lost, and written off": [ABANDONED, ROTTED],
    "has a gap": [GAP],
    "has suspect parts": [GAP],
    "has retracted parts": [GAP],
    "only the start of a longer file": [GAP],
    "which has not all arrived": [GAP],
    "Another disk of its machine saved it too": [UNORDERED, COPIED],
    "An older blindmesh saved it too": [UNORDERED, COPIED],
    "Another disk of its machine went on with this file": [OTHER_ROWS, COPIED],
    "gateway of its station saved it too": [LATE],
    "may have rows that": [SHARED],
    "its gateway has saved them again": [SAVED_AGAIN],
    "has rows that are equal to retracted ones": [SAVED_AGAIN],
    "has a later version that is suspect": [SUSPECT, GAP],
    "suspect, and cannot be opened here yet": [SUSPECT, GAP, LEFT_OUT],
    "beyond what this laptop takes": [],
    "by an admin who has since been removed": [LAPSED],
    "an admin chose not to trust": [LAPSED],
    "has only suspect or retracted versions": [LEFT_OUT],
}
# READING.md: these alone let a read by name exit 0 without `--stale`. Any other words tell of a real doubt.
ONLY_WARN = {
    "You still have all that was replicated",
    "What is missing here may be there",
    "was removed, wiped or copied",
    "lost, and written off",
    "has a gap",
    "has suspect parts",
    "has retracted parts",
    "has rows that are equal to retracted ones",
    "may have rows that",
}
# The same for the codes in S3's header, and in JSON.
CODES = {
    "behind": [DARK, PARTED, OFFLINE],
    "unsent": [ABANDONED],
    "lost": [ABANDONED, ROTTED],
    # One archive's folder does not show whether what it lacks was ever sent.
    "damaged": [ABANDONED],
    "gap": [GAP],
    "retracted": [GAP, SAVED_AGAIN],
    "unfinished": [GAP],
    "conflict": [UNORDERED, COPIED, LATE, OTHER_ROWS, SHARED, SAVED_AGAIN],
    "twin": [SHARED],
    "suspect": [SUSPECT, GAP],
    "lapsed": [LAPSED],
    "hidden": [LEFT_OUT],
}


def named(text, causes):
    """Those of `causes` that the text tells of. The note of one or two dark archives admits to nothing worse."""
    told = [[DARK] if DARK in meant else meant for words, meant in WORDS.items() if words in text]
    return {cause for cause in causes for meant in told if _is_among(cause, meant)}


def real_doubts(text):
    """The words in the text for which a read is refused."""
    return "\n".join(words for words in WORDS if words in text and words not in ONLY_WARN)


def is_warning(text):
    return any(words in text for words in WORDS)


def unfounded(text, codes, causes):
    """What is said, though none of its own causes stands."""
    said = {words: meant for words, meant in WORDS.items() if words in text}
    said |= {code: CODES.get(code, []) for code in codes}
    return [words for words, meant in said.items() if not any(_is_among(cause, meant) for cause in causes)]


def _is_among(cause, others):
    return any(cause.what == other.what for other in others)
