# What a bookmark owes

Status: current

**The problem.** Testers made `tail --follow` lose rows in five ways. In each, the bookmark passed an object that the follower had judged by itself alone:
by its name, its first bytes, or the roster of the moment.

**The rule.** Whatever is not given when it is news is noted in the bookmark. `feed/debts.rs` has the three kinds of note, and `feed/moves.rs` is the one place that chooses.
A debt is paid when the part that it lacks is news, so one that can never be paid costs only its bytes. None has a name or a row.

## The options

These were argued, and only the chosen ones were built.

| For | Option | Why it lost, or won |
|---|---|---|
| Rows that are first seen after a rotation | The gateway saves them under the old name | It needs a visit to each gateway, and misses what a logger writes through a file that it still has open. |
| | The bookmark lists every followed file | It grows with each daily file, and is printed after each row. |
| | Walk back through each other file, for a name that it once had | Each start would fetch the whole history of every log that is not followed. |
| | **Note the last 64 moves, and look behind one only if rows follow it** | Chosen. Most moves are of old rotated files, and cost one look at the newest batches. |
| Half a row | Hold back every first row until the part before it is found | After an outage the newest row is the one that matters, and it would wait for the whole backlog. |
| | A new field in the label | The gateway's cursor would have to remember it too. |
| | **Sixteen bits of the mark** | Chosen. The cursor keeps its mark already, and no format changes. Such a mark has 48 random bits. One old mark in 65,536 has them by chance, and its next row then waits for the part before. |
| Retracted rows | Owe each object | A retracted file can have 100,000 parts. |
| | **Keep positions, and one range for a whole file** | Chosen. They are looked at once for each roster. |
| Zero bytes | Leave out each line that has one | After a power cut, a good row follows a run of zeros on one line. |
| | **Print it as it is, unless it has several runs of control bytes** | Chosen. A file is not text if a quarter of it is such lines. |

## The model

`whatever_the_order_a_follower_gets_just_the_rows_of_the_files_that_have_had_a_followed_name` cuts 48 files anywhere, moves them in and out of the pattern, sends their parts through three logs,
and restarts the follower after every 25. It checks which rows are printed, and not how often. Its first form lost rows, because it saved the parts of one log out of order, as no gateway does. The searches rely on that order.

## What is left

A gateway of an earlier release does not say that a part begins in mid-row, and plain `tail` does not ask after a gap. A file that was made and rotated while its gateway
was off never had the followed name. If a gateway's clock goes back just after a move, rows in another log that overtake the move can be missed. The searches stop 16,384 objects back in each log, and a bookmark keeps 256 waits.
