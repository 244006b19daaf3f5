# teal: which overwritten files stay listed, `--until`, and the parser's last changes

A model tester made ten finds, teal1 to teal10. All but teal9 are right in `2e17df333`.

## What held

- The scripts of gate8, wire2, wire10, bank9, quay1, weir2, brook1, brook10, left24 and reed1 passed in 21 of their 22 forms.
- The other form is quay1 with `--card`, which is not played by default. It failed in two plays of six, with a conflict and exit 3, and in two of four on `2e17df333`. So it is a race, though the script is marked steady.
- The scripts of sedge1 to sedge6 and sedge9 to sedge12 passed, ten of ten.
- 44 kinds of overwritten file and about 80 small tables were read with both releases. The tables were written by hand, and no real logger's files were tried.
- A status in JSON, HTML or SVG, a file of metrics, and a plain rolling window in either order are each listed once.
- `--until` keeps a text log after a new card, and after it is then renamed or deleted. It keeps a file that is put again with more rows, and leaves out one that is put again with other bytes.

## The changed tests

| Test | Verdict |
|---|---|
| The scripts of gate8, wire2, wire10, bank9, quay1, weir2, brook1, brook10 and left24 | They are stricter. Only brook10 kept its form with a declared name, where bank9, quay1, weir2 and left24 lost theirs. |
| `a_window_that_is_seen_half_written_…` | It is turned round, and now demands a regression, which is teal10. |
| `the_fullest_cursor_fits_its_slot_…` | It is as strict about what a cursor must keep. The sample is taken out by hand, so it does not show that a full slot drops that first. |
| `the_unended_row_of_a_table_is_saved_before_that_is_folded` | Its data changed so that a fold still happens, and it checks the same. It no longer covers an unended row before a table of other rows. |
| `a_table_that_never_grew_…`, `a_table_that_is_filled_anew_…` and `a_database_is_overwritten_for_sure_…` | They now demand that more stays listed, as the fix intends. |
| The two in `crates/rows/tests/times.rs` | They demand the same times, and new warnings. |

## Leads, each seen in one play

- A day's table is still folded, with the warning, if it is a JSON array, is XML with a line for each field, or has 24 rows of `hour,value`. These days were written seconds apart.
- Under the heading `period` or `time_of_day`, a column of AM and PM vanishes even beside a 24-hour time. It moves `08:00:00Z` to 20:00, and `20:00:00Z,AM` is refused. `2e17df333` kept the column and the time.
- Padded readings such as `0098` under `light_sensor` are now text, with a warning.
- `datetime_EST` now overrides a column `tz_cd` that says `EDT`, in silence.
- A lone row with `15` under `Time` is read as 00:15, with a warning.
- The cost of `--until` over many files that were put, and `--until` with an archive out of reach, were not tried.
