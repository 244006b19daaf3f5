# Rows that are carried over

Status: replaced by [Following by the table](following-by-the-table.md)

**The problem.** A follower printed rows again whenever a logger carried them into another file: by a merge (wire24), by copying and
truncating (K16), or in a longer version (client13). An earlier fix remembered dated rows, [dropped new readings](bugs/desk1-follower-drops-new-readings.md),
and was taken out.

**The rule.** Equal bytes alone leave nothing out. The file that had them must have been given, and it must have *made way* for the
new one, so that no listing has both. Each row is therefore printed at least as often as any listing has it. `feed/taken_up.rs` applies that.

| How it made way | What else is asked |
|---|---|
| Its gateway says that it was merged into these bytes | The bytes are those of its passed parts. My first form took the gateway's word, but a card that is put back can give the same offsets to other rows. |
| It was overwritten | The new version begins with all its last rows and goes on. Those are of two moments, so a stuck clock cannot have made them again. |
| A listing takes it for the start of another card's file | Its parts have had their turn. This case was there before. |

## The options

Those that lost were only argued.

| For | Option | Why it lost, or won |
|---|---|---|
| What is remembered | Hashes of rows | That was the earlier fix. It knows that a row is equal, and not that it is the same. |
| | Each file's end, in the bookmark | It grows with history, and is printed after each row. |
| | The base that a delta names | A small file goes whole, and so does one whose chain of deltas is long. |
| | **The last parts of 256 files, in memory** | Chosen. A restart finds them among the last 256 labels. To forget one only repeats rows. |
| A copy that arrives before the word that it is one | The gateway waits before it saves a copy | It cannot know how long a script takes, and old gateways would not. |
| | Leave out whatever equals another log | Two gauges have the same rows on a dry day. |
| | **Owe it, until either file has news or 75 s have passed** | Chosen. The timeout can only repeat rows. So can a restart in that time. |
| A version that equals the last | Leave it out | A logger with no clock can send the same burst after each boot. |
| | **Print it** | Chosen. |

## The test

`every_client_gives_the_same_rows` plays random histories on real processes, and counts each row in every way of reading.
Before these fixes all six of its seeds failed: five for repeats, and one for 3,000 rows that a follower lacked (desk7).
It also found two faults in the first form of this fix, both of them repeats:

- Versions were ordered by their positions, and each card's positions have a random start.
- A follower that slept through a wipe and a merge printed the new card's copy again. That copy had left the listing, so nothing paired it with its original.

It syncs after each step, so that no outcome depends on a race. It therefore has no backlog that arrives newest first, which the model of moves in `history/moving.rs` covers.
