# A second reading of the last changes

Status: current

A language model that wrote none of these changes did this reading, which is no outside audit. It built nothing and played no test,
so every verdict and every remedy comes from reading. It read the changes from `0388f8ed` to `91e6b2a2f`, and `7c1933710`, to the tests whose authors had reported a change.
Of the 65 scripts that moved to one shared node, it read that node and the lines about verdicts and hangs.

The tables give what it found then. Another model has since added what became of each finding, and [read the watcher's last changes](#the-watchers-last-changes).

## Tests that were weaker

The remedies for `well5` and for hangs in races are applied. `stress34` has three outages again. A release build's whole peak was [measured later](threads-and-memory.md#a-queue-that-took-twice-its-bound), and was over 32 MiB.

| Test | What it no longer catches | Remedy |
|---|---|---|
| `stress34` | After it failed at 37 MiB of 36, its bound became 20 MiB beside the code, which is about 42 in a debug build. A release's code is taken to be 12 MiB, and is not measured. Its three outages became two, though the script says that the fault shows by luck. | Play three outages, and hold a release's whole peak to 32 MiB. |
| Races that use `_ops` or `_share` | A command with `ok=False` that hung gave exit 124 to the verdict, which could fail the run at once. It now raises an error, which counts as a failed set-up and is tried again. So a hang that comes only now and then passes. | Have `Node.__call__` give the verdict `FAIL` for such a hang. |
| `well5` | It is stricter about repeats and restarts. But it demanded the first row exactly once, and now passes if the first hundred rows are never printed. | Also demand `count(rows(0, 0)) == 1`. |
| `lock13` | It demanded that a backup of undated logs is not printed again. It now demands the repeat, with a warning, and so does its control. The new rule is documented, with an upgrade step, and an undated copy does look like a new dry day. But the old symptom is back, and `lock13` must not be counted as fixed. | None under this rule. |

These lose less.

- The test of an analyst's memory keeps its 16 MiB over 270,000 parts. It now fixes a threshold of glibc's that users do not fix, so it cannot see the heap's holes grow.
- The loggers' model takes its folders' times away, so no seed tries the new sign of a file that was renamed back.
- `brook17` now declares its log, and `W198` plays with its index only if asked. The earlier case of each is no longer played.
- `W157` accepts a fold where it demanded a listed file, and the compressed case of `lock7` accepts one log's rows for both. Each checks a limit exactly, and neither shows a fix.
- The judge of a copy that `get -r` sets aside accepts one that matches no known write.

## Tests that hold

- `weir8`, `rows5`, `rows12` and `record8` are byte for byte as in `412e7ab7`, and so is `_mesh.py`. `_gate.py` gained a parameter, whose default gives the old time limits.
- The follower's `moving.rs` still demands exact rows, by the documented rule. `brook4`, `brook11`, `brook13`, `left20`, `lock12` and `sill3` changed only their descriptions. The plain and growing twins of `lock7` are new demands.
- The tests that now flip two bits keep their assertions, and one bit has a test of its own. `lives.rs`, `cards.rs`, `proof.rs` and `whole.rs` follow the new rules exactly.
- `mirror.rs`, `records.rs`, `labels.rs`, `crashes.rs`, `deleting.rs`, `watching.rs`, `unchanged.rs` and S3's `clients.py` are as exact as before.
- The loggers' model keeps all eight seeds of `long1`, and the seeds of `--arrivals`. Its narrower idea of a successor is sound, since `check_rows` still demands a warning for each doubled row under a made-up name.
- The longer waits for `sync`, `tide13`, the forced retirement and the three tests of upgrades keep their verdicts, or sharpen them. The deleted `bank7` had its twin's steps and a weaker verdict. `W102` no longer passes by luck.

## The proofs

That no answer suits two histories does not prove that there is no fix. Where nobody can know, the product's rule is to refuse.
A cost is no proof either. Six ids failed on such grounds.
[`K88`](bugs/K88-renamed-away-and-back.md), [`left4`](bugs/left4-rotation-between-two-connections.md), [`field12`](bugs/field12-databases-of-an-earlier-release.md) and [`W102`](bugs/W102-query-mixes-two-versions.md) have since been fixed, not always in the way that is proposed here.
[`K86`](bugs/K86-edit-far-back.md) and [`K6`](bugs/K6-rows-that-no-look-saw.md) are stated limits, and their pages say why the fixes were not built.

| Id | Verdict | The fix, or why there is none |
|---|---|---|
| `K88` | **Fails.** | The two histories are alike, but the read is wrong in silence. Its page names the fix: readers report a conflict for a name that only the abandoned card displaced. |
| `K86` | **Fails.** | Save each row at once, as now, but compare the whole log before those rows are sent. No row is then lost if the log is begun again. It costs one whole reading for each sending, and not for each look. |
| `left4` | **Fails.** | After a rotation, refuse a `GET` with no `If-Match` for as long as a listing of the old file is remembered, unless its own connection has listed the new one. A second client's listing then hides nothing. Some fresh readers must list first, and the record must outlast a restart. |
| `field12` | **Fails.** | Its page says that it is no proof. One admin's laptop could compare the snapshots once, and record that as `settle` does. It would fetch no more than the gateway's radio once sent, so the 5 TB overstates what must be fetched. |
| `K6` | **Fails in part.** | Rows that are truncated or deleted while the gateway is off are gone. But a log that was moved on its own disk still has them, which is the second case of the old script. The gateway could open it by a stored file handle, which needs a capability, or search for its inode. |
| `W102` | **The list is right.** | Its page grants that a refusal serves both histories, and its script accepts `NotWhole`, which a Parquet file already gets. The price is a needless refusal beside an unfinished result, and only if the file was saved meanwhile. It is no longer stated as a limit. |
| `W157` | Holds. | The signed objects are the same. No row is lost, and the listing says what it has folded. |
| `user36` | Holds. | The gateway finds the same file with the same date, and nothing is hidden. The words `wrong clock` do claim more than is known. |
| `wire4` | Holds. | The requests are the same, both spellings are documented as one name, and the first body stays as a version. |
| `lock7`, compressed | Holds. | The bytes are a backup's. A gzip header may name its source, but has no name after a pipe, and a new one after a copy. A plain twin is as doubtful and is printed, so only the older promise about backups decides which way this one errs. |

## The watcher's last changes

A model that wrote none of them read the tests' changes from `b358cf496` to `1c637940d`. It made the remedies below and played them. No third model has read those.

| Test | Verdict | Remedy |
|---|---|---|
| `a_file_that_is_begun_again_on_a_wiped_card_is_a_new_version_and_the_old_one_stays_listed` | **Weaker.** It demanded a conflict, and then only that none remains. A reader that never raised one would have passed. | The gateway first syncs with no watcher, and the conflict is demanded as before. The watcher's voucher must then end it. |
| The model's `has_held` | **Weaker than its seed needs.** It let any file's bytes excuse an unended line, if any file with the bytes before that line had moved to the name. | The line must go on from that very move, by file and mark, and be flagged as half a row. |
| `cards.rs` | **Weaker.** A gateway's clock that is ahead took the place of one that is behind. | It plays both. |
| The flag `--vouching` | **Weaker.** The product always vouches, but the model did so only if asked, and in 80 of its tests' unpinned seeds. | It vouches unless it is given `--without-vouching`. The older tests pass that, and keep their stories and their planted bugs. 300 seeds in five modes vouch. No planted bug is sought with vouching. |
| The model's `check_table` | Holds. It gives the table the listed files too, as `rows` does. The rows that are owed can only grow by that, and the count is still exact. | None. |
| The model's batches | Stricter. They now carry the flag for objects that are older than their process, as the product's do. | None. |
| `the_fullest_cursor_fits_its_slot_and_keeps_all_but_its_hints` | Holds. The new `is_unvouched` is false in it, like the other flags that a full slot may drop. | None. |
