# Which overwritten tables stay listed

Status: current

**The problem.** [The four rules](four-rules.md) folded every file that never grew, unless it was declared. So a logger that wrote `export.csv` or `day.db` anew each day had only its last day in `get -r`,
with a warning. Six bugs that had been fixed came back ([gate8](bugs/gate8-daily-table-hidden.md) is the first), and their scripts had been changed to accept the warning or to declare the name.
With their old verdicts put back, all six failed on `2e17df333`.

**What makes it hard.** A status file that is written each minute also "lacks the rows" of the one before. Listing each gives 525,600 files a year for one name, which every listing pages through and every mirror fetches.
A large database that updates one row of settings at each commit would be mirrored whole at each commit.

**The decision.** The gateway asks one question of the next file: how much has it of this table's rows? `labels.rs` acts on the answer, which is a `Sequel`.

| The next file | Verdict | Such as |
|---|---|---|
| Goes on: it has the rows, and more | Folded, as before | An export that is written whole with a count at its top. A database that gains readings and updates its settings. |
| Updates: it has most rows, or new values for the same few things | Folded, unless this one had stood for five hours | A rolling window, a corrected copy, one row, a row for each sensor. |
| Replaces: it has other readings | Stays listed | A day's table or database. |

For text the answer comes from five hashes of rows, taken at the quarters of the file (`sample.rs`). Rows are the lines that have the form of those in the middle, so no header or footer is one.
For a database it comes from the five least hashes of each large table (`tables.rs`). Two more facts decide the cases in which equal rows prove nothing.
Two dry days share most undated rows, but end at the same time of day, which a window does not. And a database that lacks rows, gained none, and is no later commit of the last is another database.

The five hours are the only part that is not in the bytes. [K11](bugs/K11-log-taken-for-state.md) proved that no bytes tell a day's one row from a minute's present values. The files' own times do, and a wrong answer then costs under five files a day.
A clock that jumps costs one file. A clock that is stuck leaves the verdict to the bytes.

| Option | Verdict |
|---|---|
| List every table that lacks any row | It is the plainest rule. By arithmetic, a window or a one-row `latest.csv` that is written each minute gives 525,600 files a year, and a database one copy for each commit. Not built. |
| List everything that is not declared | The same, and for `latest.jpg` too. |
| Put back `succession.rs` and the rest of `412e7ab7` | It had five fates for a database and a dozen guesses for text, and left brook1, left24 and K11 open. Only `closings.rs` came back, since it is a proof by bytes. |
| Go only by how long a file stood | An hourly table would be folded, and so would all under a stuck clock, or days that are copied in quickly from a logger's card. |
| Allow each name so many listed files a day | It needs a counter that outlives restarts, and which days stay would be chance. |
| Ask only whether the next has the last row | A day that runs from midnight to midnight shares that row with the next, and a window that has its newest row first lacks it. |
| Keep a hash of every row of text, as for a database | It needs a file for each table, and a folder may have thousands. |
| Let readers decide | They would have to fetch every version to list a name. |

**Wrong guesses.** We first took an integer key for a channel's number only in a table of under 100 rows, and sampled rows with their keys. The scripts of [bank2](bugs/bank2-latest-values-listed-at-each-commit.md) and [bank3](bugs/bank3-rows-with-new-ids-listed-at-each-commit.md) then listed each commit.
Numbered rows are now channels unless their times run through twelve hours. A table with another unique column is sampled without its key, which can only lead to a fold that warns.

**New state.** A cursor gains the sample, in optional fields that `2e17df333` skips. The hashes that it had could not serve: those of text are all at the file's end, and those of a database show only whether *every* row is there.
A sample is taken only of a file that has not grown, so appending costs no more. Labels, the format and both readers are unchanged.

**Upgrades.** A cursor of `2e17df333` has no sample, so its table stays listed once, even if it is a window. What that release has already folded stays folded, and warns as before.
Its labels are signed, and are the same for a day's table and for a minute's status, as in [W157](bugs/W157-rows-that-an-earlier-build-dropped.md). `rows` and `ls --versions` have those days.

**What it costs.** Each verdict reads the next file once more. These are listed at each change until they are declared overwritten: a table of latest values whose rows begin with times that differ, one of over 4 kB of text that changes throughout,
a database of 24 or more channels with no name or key, and a database of latest values that is made anew each time. A window that a scan finds half written is listed once more, with the warning of shared rows.

**What is left.** A table that is compressed, or is a spreadsheet or one document, is folded with a warning like any other file. So is a track while it grows before its closing lines, though no point is hidden:
a *sure* warrant counts only for a database, and another kind would change the format. A database of latest values still warns ([weir3](bugs/weir3-state-database-floods.md)).
