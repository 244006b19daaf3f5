# A second reading of changed tests

Status: a record of runs

A fault test may be replaced only by one as strict, and somebody who did not write the change must check that. A model that had written none of these read every line that was taken
out of an older test since `4e4d946d`. A verdict comes from reading, unless it says what was played.

## What had been loosened

| Test | What was lost | What was done |
|---|---|---|
| The loggers' model, `Ledger::rewritten` | A log that grew and was corrected may be listed twice, with a warning. `3246982c` listed it once. | That is now the open bug [left27](bugs/left27-corrected-log-is-listed-twice.md), with a script. The excuse should go with it. |
| `stress10` | It was marked heavy as it was settled, so CI had no test of that fix. | CI plays it again. A debug build is allowed 36 MiB: it took 30 with the fix, and 42 without. A first try allowed 39, and the build without the fix passed that once. |
| `loss12`, `loss4` | They lost their timeouts, so a `sync` that hung was a failed set-up, which the runner tries again. | Each has a timeout within the runner's limit, so a hang is a verdict. |
| `succession.rs` | No case had a file that never grew, or that gained no row, saved again with other line endings or separators. | Those cases are back. |
| `test_watched.py` | Its two dated rows had been replaced by fifty undated ones. | It plays both. |
| `together`: `may_be_saved_twice` | It excused a conflict once an image had been taken, even if that never ran. | It needs a copy that has run. Seed 990048 is a true conflict between two running copies, and fails without the excuse. |
| `together`: `sync` on a stopped gateway | Any stopped machine might exit with 3 or with 0. | A stopped gateway must exit with 3, and say why. Any other machine must exit with 0. |

## What is as strict, or stricter

| Test | Why |
|---|---|
| `loss12`'s count of files, in place of 50 seconds | The old form was wrong: on a busy host it failed with the fix too. Played side by side, the new one failed on `4e4d946d`, and passed with the fix. |
| `K52`'s camera, which stays 3,000 files ahead | It is as strict. Both forms were played on `3246982c`, and both failed after 30 seconds. |
| `loss4`'s 80 seconds | Its verdict never looked at the time, only at the recordings that were saved. It was not played on a build with the bug. |
| `three_unheard_archives_*` | It now requires the doubt to stay until `write-off`. |
| `revocation/names.rs` | A removed gateway's export now takes `--offline`, which the changelog says. What is asserted has not changed. |
| `an_emptied_signer_*` | It deletes the announcement, which has become proof enough, so it still tests the rule of two claims. K56's script has the announcement. |
| `station.rs`, `watching.rs`, `mirror.rs`, `superseded.rs` | A warning of a guess is allowed only where a test names it. The old rows are still played, beside new ones. |
| `moves.rs`, `records.rs`, `merging.rs`, and the rest of `succession.rs` | They add cases, or compare whole listings where they had counted files. |
| `crashes.rs` | The fullest cursor may drop only fields that are new. |
| `rescues.rs`, `proof.rs`, `deltas/put.rs`, `deltas/bases.rs` | Their set-ups follow K5 and oper9. Every `sync` must now fail for an orphan, where one had to. |
| `attack/main.rs`, `floods.rs`, `recovery.rs`, `folders.rs`, `chatter.rs` | Each takes an allowance away, or keeps it only for the cases that need it. |
| `mistakes.snap` | The refusal of a bad `--proxy` no longer quotes it, since it may hold a password. It still names the flag and the right form, and exits with 2. |
| The runner of `testing/known` | A settled race that could not set up was skipped, and now fails after three tries. No verdict is tried again. |
| The loggers' model, `crashed_on` | A crash excuses only the rows that were in the folder, and no longer all. |
| The recorded judges | A refusal or a warning now needs a cause. What they pass over is counted, and must be a known issue. |
| `together`: `too_few_answer` | It is allowed after any start in a partition, and not only after a kill. That is the open bug [dark5](bugs/dark5-no-drain-among-six.md). It must now end at the next `sync`. |
| `together`: `quorum_at_risk` | It is true of these small meshes while archives are dark, and must end with the cure. |
| `together`: a file that is aside, and a copy that follows its file | Both were faults of the model. A file that takes a name is no version of the one that had it, and a stale copy must still be named. |

## Promises that had become weaker

The same reader compared the documents with those of `3246982c`. Exceptions to B14, P6, P12, P19, P23, P26, P45, P47 and P62, and six known limits, described bugs. They are deleted, and the bugs are among the known issues.
P62's exception, an edit that moves no time, no longer showed: the gateway flushes what it saves, so the next store through a mapping moves the time. A settled script holds it to that.
Two rows were reworded, and stay so. P63 is stronger. P10 lets word of a loss through a spent budget, which [K87](bugs/K87-spent-budget-hides-a-loss.md) needs.

## The later changes

Another model, which had written none of them, read each older test that changed after `b44298ab`. It played nothing.

| Test | Verdict | Why |
|---|---|---|
| `answers/priorities.rs` | It was looser, and was narrowed. | It let any machine's `export` exit with 3 and say that its node is stopped. Now only a stopped gateway may. It does not ask whether that one watches a folder, nor require the 3. |
| `together/features/courier.py` | It is as strict. | Every gateway there watches a folder. Only a stopped one may exit with 3, and only in exactly those words. It may still exit with 0, so this test would not see yard9 come back. |
| `K15` | It is stricter, but has longer to run. | Each `export` must now exit with 3, and say why. Its sixteen exports each wait 10 s for a link, so its `Play` line went from 10 s to 170. That moves the limit for a hang, and its verdict never looked at the time. |
| `yard9` | It is stricter. | Any word or alert used to do, and now only the exit code 3 does. |
| `hub5` | It is stricter. | It also fails if the first day is printed twice. |
| `back1` | It is stricter. | It plays every case, where it played one. |
| `history/moving.rs` | It is as strict. | Its two parts could share a batch, and no cut-off falls within one. That is the open bug K61, which has its own script. They are now sent apart, and what is asserted has not changed. |
| `publisher/tests/receipts.rs` | It is as strict, of a new rule. | It required a delta to be confirmed on an earlier release's silence, which was [left23](bugs/left23-one-archives-word-on-a-base.md). It now forbids that, and counts the orphans too. |
| `together/causes.py` | It is as strict. | A new warning is allowed only while retracted rows have been saved again. That cause already excused a conflict, which refuses more. |
| `recorded/features/judge.py` | It is stricter. | The excuse for judge2 has gone. |
| `gateway_shown_a_lost_restatement_keeps_its_data.py` | It is the same. | Its set-up moved, step for step, to `lost_restatement.py`. |
| `K59` | It shows another case. | The case that it played is fixed, so it plays one that is not. CI no longer plays the fixed one on real processes. A unit test has it. |
| `left17` | It shows another case. | Likewise. CI does not play the fixed form, which takes `--not-stolen`. |
| `orders/tests.rs`, `follower/tests.rs`, `watch/tests/leaving.rs` | They are the same. | They follow changed signatures. No announced run stands where "not announced" did. The first gains a test. |
| `watch/tests/crashes.rs` | It is as strict. | The fullest cursor drops one more field, which is new. Another new hint, `replicated`, is left empty there. |
| `watch/tests/databases.rs` | One new test was deleted again. | It required snapshots to take turns, which [was undone](bugs/bank1-database-unread-while-it-waits.md). The script of gate17 went back among the open bugs. |
| `attack/tests/lists.rs` | One new test was deleted again. | It required the early hand-over, which [was undone](bugs/gauge8-spare-holds-back-a-safer-list.md). The script of gauge8 went back among the open bugs, unchanged. |
| `bank1` | It is looser than its first form. | That required every reading in a listed file, and this in some version. The bug was a batch in no version, which it still catches. It would now pass a batch that is saved and then hidden. |
| `bank3` | It is as strict. | Its `vacuum` case is fixed, and moved step for step to a settled script. The other case is unchanged. |
| `histories` | It is the same. | `--past-doubles` is off unless it is asked for, and only a new test asks. |
| `crowds.rs`, `records.rs`, `mending.rs`, `notices.rs`, `librarians.rs` | They are stricter. | They only add tests. |
| `K14`, `K51`, `back2`, `bank2`, `ford2`, `ford7`, `ford8`, `judge2`, `mill3`, `port19`, `stress4` | They are the same. | They were settled unchanged. `stress4` is heavy, so CI has only a unit test of that fix. |

## The last changes

A model that had written none of these read them, and did not run them.

| Test | Verdict |
|---|---|
| The rescue's judge in `testing/together` | Acceptable. A file that is only mentioned must be rightly absent. A false mention now passes there, and [fleet2](bugs/fleet2-warning-names-an-unlisted-file.md) has its own script. |
| Unchecked pieces in `testing/recorded` | As strict. They must have the bytes that were written. Nothing checks that the label was needed. |
| The fullest cursor | As strict. |
| The scripts of K53 and ford6 | Stricter. |
| Those of left2, left23, left26, bank10, quay6 and quay16 | The settled ones keep their verdicts, and what is left has new scripts. |
| That of K46 | The bound is the same, but it now plays 800 clients. The mended case of 150 is played only by hand. |
