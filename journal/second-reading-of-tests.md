# A second reading of changed tests

A fault test may be replaced only by one as strict, and somebody who did not write the change must check that. A model that had written none of these read every line that was taken
out of an older test since `4e4d946d`. A verdict comes from reading, unless it says what was played.

## What had been loosened

| Test | What was lost | What was done |
|---|---|---|
| The loggers' model, `Ledger::rewritten` | A log that grew and was corrected may be listed twice, with a warning. `3246982c` listed it once. | That is now the open bug [left27](bug-left27-corrected-log-is-listed-twice.md), with a script. The excuse should go with it. |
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
| `together`: `too_few_answer` | It is allowed after any start in a partition, and not only after a kill. That is the open bug [dark5](bug-dark5-no-drain-among-six.md). It must now end at the next `sync`. |
| `together`: `quorum_at_risk` | It is true of these small meshes while archives are dark, and must end with the cure. |
| `together`: a file that is aside, and a copy that follows its file | Both were faults of the model. A file that takes a name is no version of the one that had it, and a stale copy must still be named. |

## Promises that had become weaker

The same reader compared the documents with those of `3246982c`. Exceptions to B14, P6, P12, P19, P23, P26, P45, P47 and P62, and six known limits, described bugs. They are deleted, and the bugs are among the known issues.
P62's exception, an edit that moves no time, no longer showed: the gateway flushes what it saves, so the next store through a mapping moves the time. A settled script holds it to that.
Two rows were reworded, and stay so. P63 is stronger. P10 lets word of a loss through a spent budget, which [K87](bug-K87-spent-budget-hides-a-loss.md) needs.
