# Reading a logger's text by evidence

## The problem

A model tester found 23 ways in which `rows` misread a logger's text: user43 to user47, user51, user54 to user66, and user69 to user72. Most were silent. They had three causes.

- **One row decided.** The first row chose the columns of the time, each cell's length chose how a number was read, and nothing looked again.
- **A header was whatever stood above the usual rows.** Nothing asked whether one of those lines could be a row. The same held for a line that began with `#`.
- **Bytes were tidied before they were judged.** Zeros were deleted, and anything that parsed as a float became one.

## The design

`parser.rs` only holds lines back and tells them. It waits for one of two things: which lines are a header, or how the rows under one are read.

| Question | Where | Rule |
|---|---|---|
| Is this line damaged? | `lines.rs` | Zeros mark it, and are never deleted from within it. |
| Is it a part of a longer cell? | `joining.rs` | Only if a quote closes it soon, and no line of it looks like a row. |
| May it pass as a header? | `Head::of` | Every such line is checked for a date. Dated lines are a table of their own, or are told of. |
| What is a line under a header? | `body.rs` | A row, a part of a header, or not understood. |
| Which columns give the time? | `timing.rs` | Every reading that the rows allow is gathered, and the headings rank them. |

The first 24 rows are the evidence. While they leave a doubt, twice as many are held, up to 1,000 lines or 1 MiB. A later row that shows something new, such as the first decimal comma or the first time of day, is weighed with the rows after it, and makes a new layout.
A later row that contradicts the verdict is refused. Whatever was assumed is a `Remark` on the row, which `rows` gives as a warning.

The cache passes over stretches that bring no header and no new layout. So all that later rows depend on is in a layout, and no stretch may end while lines are held, or after a flush has cut the evidence short.

## Options

Only the chosen design was built. The others were rejected by reasoning, and have no numbers.

| Option | Why not |
|---|---|
| Read each file twice, and judge by all of it. | A follower, the cache and a librarian each read only a part of a file. A verdict that any later row can change would change rows that have been given, and every `--last 1` would read whole files. |
| Always hold 1,000 rows. | Every query reads a file's first stretch again, and that would be forty times as long. Nearly every file is settled by 24. |
| Refuse whenever two readings are possible. | A day's file of `1000`, `1015` and `1030` could be hhmmss, and `TIMESTAMP_START` differs from `TIMESTAMP_END`. Those are ordinary files. So only two equally named columns that are over a day apart are refused, and the lesser doubts are warnings. |
| Make every string of JSON text. | This was built first. A logger that quotes all its numbers then had no numbers, and the flood alarm passes over text. Quotes now mean text only where the same keys have bare numbers too. |
| Give no zone to `EST/EDT`. | With `--zone UTC` the whole year would be four or five hours out, and its rows would not equal those of an earlier download headed `EST`. |
| Number equal headings `Temp_2`, `Temp_3`. | `Temp_3` was the second sensor, and would have become the third in silence. |

## Wrong guesses

- Two unnamed columns of dates were taken to be rare. The first new real table that was tried, of water samples, has `Activity_StartDate` and `LastChangeDate`, and was refused whole. Words such as `change`, `cal` and `end` now rank a column last.
- Any comment with a date and a number was taken for a struck-out row. Star-Oddi's preamble has such lines, so the date must be where the rows have theirs.
- The upper of two lines that name the time was taken for the headings. That made `Time zone,UTC` the headings of a table of two columns.
- The extra work was taken to be only in a file's first rows. The first build ran 7% to 24% more instructions on long files, and over a third more on short ones.

- A word in a heading, or a value beside the time, was taken to be enough to overrule the first date. A second tester found twelve tables, sedge1 to sedge12, that the earlier parser had read rightly by doing less. The plain reading now stands unless the evidence contradicts it, and a departure is told.
- Whether a column moves on was used to choose between two. A file of one row cannot show that, so a short copy was dated otherwise than the whole. A time of day now counts first.
- Every run of zeros was taken for a hole. If most of a file's first lines have fewer than 512 at one end, they are now padding. A shorter hole at the end of a padded record cannot be told from that.
- One file's order was taken to be enough to place the repeated hour. Looking ahead in the file would not help a copy that ends within that hour, so the table now compares the files.

## What was checked

- Of 345 real files, with about 110,000 rows, every row is as it was. One file that was spoilt on purpose has two rulers that are no longer complained of.
- After the fixes of sedge1 to sedge12, the parser told each line of those 345 files as it had before them. The instructions below were not counted again.
- Of 26 text files from the test data of PyPI packages for loggers, 20 read as before. Three of Diver's lose the complaint about their footer, and two of water samples gain the rows that had been refused. The last is a licence.
- A model wrote 38 samples in the manner of makers' formats, from memory, each with 1, 2 and 40 rows. Each difference from the earlier parser was read.
- 109,572 random joinings and mutations of those samples were read whole, and again with stretches passed over as the cache does. None differed, and none made it panic.

## What it costs

These are millions of instructions, counted by callgrind, to parse and identify each row. The crate was built at `opt-level = 3`, without link-time optimisation. The machine was too busy for times to be compared.

| Input | Before | First build | Now |
|---|--:|--:|--:|
| TOA5, 30,000 lines | 134.5 | 150.8 | 130.3 |
| CSV, 30,000 lines | 113.4 | 129.5 | 101.1 |
| CSV of whole numbers | 87.9 | 108.9 | 76.3 |
| CSV with no dates | 97.6 | 113.7 | 85.5 |
| JSON lines | 226.2 | 241.5 | 220.7 |
| HOBO, with dates such as `2017/07/26` | 97.0 | not counted | 102.1 |
| 200 TOA5 files of 96 rows | 307.3 | 425.1 | 171.0 |
| 200 CSV files of 96 rows | 162.0 | 221.7 | 162.5 |

Two changes won most of that back. Building a reader of quoted cells was half the cost of a short TOA5 file, so a thread now builds one for each separator. And `2027-01-04 13:00:00` is read at once, which HOBO's dates do not gain by.

A file of under 24 rows is read again whole when it grows.

## What is left

- A verdict is revised only from the row that brings the news. Rows that are over 1,000 lines above a file's first proof of a decimal comma keep `1,002` as text.
- A code such as `00A0` that first comes after 24 rows does not make its column's `0010` text.
- Rows with no date cannot be told from a preamble of names and values, if a header with another order follows within 24 rows.
- A spreadsheet's serial dates, and Campbell's days of the year, are not read as times.
