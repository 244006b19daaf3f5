# What the tester coot tried

It tried the merges 328c182d9 and 5a1b19f4a, and found coot1, coot2 and coot3.

## What held

- The settled scripts of osier1, osier3, willow1, willow2, willow3, teal1, teal2, teal3 and teal4 passed once in every variant.
- Five of six archives were put back with no key, and the sixth had the key and was dark. The gateway's card then filled. All four files read once the sixth was back (one play).
- Restored archives got a lost file back in four plays of four with mixed releases. Two had a new gateway and archives of 2e17df333. Two had the reverse, one of them with a dark archive. The backups had the key in all four.
- A Parquet folder kept its months in five histories of five in which a laptop that was behind ran with `--stale` and no archive. They had a grown log (twice), a replaced log, a reused name and a retraction. Four were also played with a changed query and with the archives back. 2e17df333 emptied the folder in all five.

## Changed tests

- `a_question_names_no_batch_that_was_only_foretold` is as strict as it was. It now also checks the empty stretch that dates the question.
- The helper `hear` in the same file only gained an empty argument.
- The planted bug `guess-at-the-dark` moved to `to_call_lost`, and by its text still plants the same fault. It was not built.
- `crates/rows/tests/plain.rs` and `crates/table/tests/tables.rs` only gained lines.

## Leads

- `has_its_files` is true for a laptop that has not heard of a retraction, so a stale run may bring retracted rows back. In the one play, the laptop lacked the bytes, and the station was held.
- `id,created_at,boot_time` and `id,received_at,firmware_date` are dated by the column that stands still, the second with no warning. 2e17df333 does the same, but the build before 5a1b19f4a was right.
- `created_at,due_date` and `deployed,sample_date`, with days in both columns, are now refused. 2e17df333 took the first column.
- A gateway replicated nothing to archives of bdbcb7d, whether it was new or of 2e17df333. That was not looked into.
- There was no time for mixed releases with backups that lack the key, for couriers, for sealed copies on archives that are replaced one by one, or for a run under load.
