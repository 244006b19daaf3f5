# A file is known by its records

Status: replaced by [four rules](four-rules.md)

**The problem.** [The rule of leaving](leaving-a-listing.md) knew one proof, that a file begins with every byte of another. All else went by inodes, lengths and counts of commits. Testers then found those wrong both ways. A day's database hid the last (rows10), and a `VACUUM`, a backup or a spreadsheet listed one twice (rows3, rows2, wire9).

**The rule.** A file gives way to another that has its *records*, wherever they lie. The gateway keeps no plaintext, so a cursor has hashes of them.

| Kind | What is hashed | Where |
|---|---|---|
| Rows of text | All, without separators, quotes and endings | `watch/contents.rs` |
| Any other file | All after the first 4 kB | The same |
| An SQLite database | Every row of its three largest tables in order, three rows of each by themselves, and all other tables together | `watch/tables.rs` |

A second rule ended three losses: **one copy stands for one file** (port5, port6, rows13).

## The options

All were weighed by reading, and none was timed.

| Option | Why it lost |
|---|---|
| Call a database another if its count of commits has not risen | One with a write-ahead log keeps no count, and under `locking_mode=exclusive` it does not rise. |
| Compare pages | A `VACUUM` changes them all. |
| Hide a database only if the next has every row | Each commit that deletes or corrects a row would list it once more. |
| A random sample of all rows | A queue outweighs the readings, and a table of settings is the same in every day's file. |
| Hash the records with a chained hash | It needs 64 bytes of a cursor's sector. A CRC can be extended from four, and it is asked only once the last records have matched. |
| Have S3 refuse a file that may be a twin | A rain gauge that deletes old days would have most of its dry days refused. |

## What is still a guess

A database that has lost some rows is taken for the same if its readings go on. One whose only table is replaced at each commit looks like a daily file with more commits, so it warns.
