# A second reading of the last changes

Status: current

A language model that wrote none of these changes did this reading, which is no outside audit. It built nothing and played no test,
so every verdict and every remedy comes from reading. It read the changes from `0388f8ed` to `91e6b2a2f`, and `7c1933710`, to the tests whose authors had reported a change.
Of the 65 scripts that moved to one shared node, it read that node and the lines about verdicts and hangs.

The remedies for `well5` and for hangs in races are applied. `stress34` has three outages again, but has not been played so, and a release build's whole peak is still unmeasured.

## Tests that are weaker

None of these remedies has been made.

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
A cost is no proof either. Six ids fail on such grounds, and are in [the known issues](../docs/KNOWN-ISSUES.md).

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
