"""Every command and flag is either drawn by some history, or listed here with the reason why it is not.

test_coverage.py walks `--help` to check that. A long run checks the other half: that all which is said to be drawn, was.
"""

import re
import subprocess

from . import reads, settle, ways
from .features import ALL, HARSH

EVERYWHERE = {"--dir", "--json", "--help"}

NOT_DRAWN = {
    "demo --stay --exit": "It makes a mesh of its own. See crates/cli/tests/demo.rs.",
    "completions": "It touches no mesh.",
    "request --room --fast --sleeps": "They choose holders, and change no answer. See crates/cli/tests/copies/shares.rs.",
    "copies --yes --dry-run --sync-timeout": "The same.",
    "drain --undo --wait --timeout --sync-timeout": "The same.",
    "run --http": "The dashboard shows no names or contents. See crates/cli/tests/dashboard.",
    "run --cold-store --hot-bytes": "It needs a bucket, and full segments. See crates/cli/tests/cold_store.rs.",
    "run --stale": "It makes every read one with `--stale`, which is drawn. See crates/cli/tests/reading/catalog.rs.",
    "run --s3-despite": "It turns refusals into headers, which the oracle takes for silence. See crates/cli/tests/s3.",
    "run --watch-logs --watch-overwritten": "testing/histories draws them, for loggers whose intent it knows.",
    "run --watch-ignore": "An ignored file is as one that is not there. See crates/cli/tests/watch.rs.",
    "run --priority-high --priority-normal --priority-low --hold-back": "See crates/cli/tests/answers/priorities.rs.",
    "sync --allow-held-back": "No history holds files back. See crates/cli/tests/answers/confirming.rs.",
    "export --offline": "It only leaves out a visit to the archives. See crates/cli/tests/answers/order.rs.",
    "set --for --sync-timeout": "It changes when data is sent, and no answer. See crates/cli/tests/orders.",
    "send --sync-timeout": "Its file is no object. See crates/cli/tests/orders.",
    "orders --cancel --sync-timeout": "The same.",
    "diagnose --timeout --sync-timeout": "The same.",
    "run --inbox --on-receive": "The same.",
    "upgrade --first --status --stop --sync-timeout": "It changes programs, and no answer. See crates/cli/tests/upgrade.",
    "charter --release-key --least-serial --phrase-file --sync-timeout": "The same.",
    "release key --mesh": "It touches no mesh.",
    "release sign --key --from --serial --patches-only --output": "The same.",
    "get --raw": "It gives ciphertext, which the model does not have. testing/recorded checks it against the id.",
    "get --since --until": "They choose files by the code that `ls` uses, where they are drawn.",
    "ls --shallow --stale --no-wait": "The Python reads use these.",
    "events --no-announced": "It only leaves lines out. See crates/cli/tests/answers/certain.rs for those.",
    "tail --lines --follow --afresh --all --bookmarks --stale --no-wait": "See crates/cli/tests/history.",
    "tail --since --until --arrived-since --from-batches": "The same.",
    "rows --output --format --since --until --columns --last --gaps --skipped --follow": "See crates/table/tests.",
    "rows --zone --dates --time --encoding --unended": "The same.",
    "rows --stale --no-wait --from-batches": "It lists as `get` does. See crates/cli/tests/answers/readings.rs.",
    "ls --arrived-since --from-batches": "The same.",
    "get --arrived-since --from-batches": "The same.",
    "librarian appoint --sync-timeout": "No history here is long enough to be read by a manifest. See testing/histories.",
    "librarian dismiss --sync-timeout": "The same.",
    "librarian update": "The same.",
    "librarian check": "The same.",
    "admit --stations --until": "A guest reads by an analyst's code. See crates/cli/tests/revocation/guests.rs.",
    "du --depth --stale --no-wait --from-batches": "It adds up what `ls` lists. See crates/cli/tests/history/sizes.rs.",
    "du --since --until --arrived-since": "The same.",
    "status --timeout": "It only bounds a wait.",
    "passphrase --from --remove": "It changes how keys are kept, and no answer. See crates/cli/tests/command_line.",
    "retire --heir": "It changes how long a start waits, and no answer. See crates/cli/tests/revocation/wills.rs.",
    "remove --will": "The same.",
    "remove --admitted-by --keep": "They are for rival admins. See testing/sim and crates/cli/tests/revocation.",
    "keep --admitted-by --doubted --yes --dry-run --sync-timeout": "The same.",
    "readmit --all --admin --sync-timeout": "The same.",
    "recover restate --keep --undo-removals --dry-run --sync-timeout": "The same.",
    "remove --trust-batch": "Only an operator can choose among rival histories. See crates/cli/tests/revocation/cutoffs.rs.",
    "vouch --trust-before --trust-through --trust-batch": "They choose batches by the same code as those of `remove`.",
    "members --sync-timeout": "It only bounds a wait.",
    "allow --sync-timeout": "It only bounds a wait.",
    "vouch --sync-timeout": "It only bounds a wait.",
    "close --undo --offline --timeout": "A closed gateway saves nothing to ask about. See left14 in testing/known/settled.",
    "remove --unclosed": "It only lifts one refusal. See left14 in testing/known/settled.",
    "init --out": "Histories begin on the first release too, which lacks it. See K71 and left25 in testing/known/settled.",
    "put --new-versions": "It only turns two checks off. See crates/cli/tests/deltas/unchanged.rs.",
    "retract --with-later": "It only names more ids. See crates/cli/tests/deltas.",
    "retract --sync-timeout": "It only bounds a wait.",
    "settle --sync-timeout": "It only bounds a wait.",
    "write-off --dry-run --sync-timeout": "Neither changes anything. See crates/cli/tests/answers/reported.rs.",
    "recover join --sync-timeout": "It only bounds a wait.",
    "recover keys --sync-timeout": "It only bounds a wait.",
}


def drawn(is_harsh=True):
    features = [feature for name, feature in ALL.items() if is_harsh or name not in HARSH]
    lists = [ways.DRAWS, reads.DRAWS, settle.DRAWS, *(feature.draws for feature in features)]
    return _spell_out(line for lines in lists for line in lines)


def excused():
    return _spell_out(NOT_DRAWN)


def offered(program, command=()):
    """What `--help` offers, as "put" and "put --wait"."""
    text = subprocess.check_output([program, *command, "-h"], text=True)
    _, has_commands, rest = text.partition("\nCommands:\n")
    if has_commands:
        names = re.findall(r"^  (\S+)", rest.partition("\n\n")[0], re.MULTILINE)
        return set().union(*(offered(program, [*command, name]) for name in names if name != "help"))
    flags = set(re.findall(r"^ {2,6}(?:-\w, )?(--[\w-]+)", text, re.MULTILINE)) - EVERYWHERE
    return _spell_out([" ".join([*command, *flags])])


def _spell_out(lines):
    uses = set()
    for line in lines:
        command, *flags = line.split(" --")
        uses.update([command], (f"{command} --{flag}" for flag in flags))
    return uses
