# sedge: how `rows` reads a logger's text

A model tester tried the fixes of user43 to user47, user51, user54 to user57, user59 to user66 and user69 to user72.

## Finds

There are twelve, `sedge1` to `sedge12`. Each showed in 3 plays of 3, passed its control, and passed on 2e17df333.
All were shown on small tables that the tester wrote from reading the code, and none on a real logger's file.

## What held

- All 22 settled scripts passed with `--variants`.
- Of 345 real files, 344 gave the same output, warnings and exit code as on 2e17df333. The other is bad on purpose, and both programs exit 3 on it.
- Python's `csv` gave the same times and values for 281 of the 282 TOA5 files, with `--unended` and with padding trimmed. The other is that bad file. The remaining 63 files were compared only with 2e17df333.
- Four samples were written again in 205 ways. One variant is newly refused, which has a zero byte inside a text, as is documented. A line break inside a text is now read. The TOA5 sample exits 3 even unchanged, so its 39 variants prove less.
- Five tables of 60,000 rows gave the right count, and the right rows with `--last` and with a period. They had hhmm, hhmmss, a column of AM and PM, notes of two lines, and times that begin only at row 3,000.

## Changed tests

- In `crates/rows/tests/reading.rs`, the helpers moved to `common/mod.rs`. The case of three zero bytes in the middle of a table was replaced by three other cases, since user43 changes its meaning. The property that every line is told once now allows for joined cells, and is as strict for the rest.
- In `testing/recorded/test_rows.py`, only a path changed.

## Leads

These were seen once each, and have no script. The first three and the fifth have since been fixed, and have tests in `crates/rows/tests/plain.rs`. The others stand.

- A logger that pads each record with zero bytes before its line ending has every row refused. If it pads after the ending, and its date is not first, every row but the first is refused. The earlier release read both. This is the price of user43's fix, and no option gets the rows back.
- One `NA` among six times in hhmm makes all six lose their time of day, with a warning. One time with a colon among them has the other five refused.
- If `Time (ms)` is an uptime between 11.6 and 23 days, it is taken for a Unix time. It then beats a first column `rtc` in silence, and has the file refused beside `Timestamp`.
- If a third `T` is added to `time,T,T`, the second sensor is split between `T_2of2` and `T_2of3`.
- `1E3` and `25e3` are now text.
- A copy that has lost its line `SerialNumber: 123` gives its rows twice, with a warning. The earlier release did that only for other labels.
- A table in hhmm whose first 1,000 rows are of one day warns of every row, though it goes on for 41 days.
- A heading with `EST/EDT` gives no zone before 2008, and nothing says so.

`--follow`, Parquet folders, `--time`, librarians and real Solinst files were not tried, beyond what the settled scripts do.
