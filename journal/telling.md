# Telling a person that data has stopped

Status: current

**The problem.** A station whose logger had died showed as "in touch", because its gateway still checked in. And no alert
reached anybody who did not look. None of the losing options below was built: each fell to a case that is now a test.

## What counts as data

| | |
|---|---|
| The times on the objects | Sealed, so an archive cannot see them, and a gateway's clock may be years out. |
| The gateway's own report of its last save | Unsigned, lost at a restart, and absent when a courier brings the data. |
| The archives' claims | They arrive first, but one liar could keep a dead station alive. |
| This node lists more of the station's objects than it did | Chosen. Signed, free on the radio, and needs only this node's clock. |

The report is used for one thing. A laptop that opens after a week finds new objects, and cannot tell on which day they came.
If the report puts the last save within that week, it is believed. Otherwise a station that died six days ago would look fresh.

## What is usual

A mean or a percentile of the gaps is swamped by a drain's thousand arrivals in a minute. The longest gap lets one outage blind
the alert for a month. So each day with data keeps its longest silence, the last 30 such days are kept, and the usual silence is
the second longest. The limit is twice that. Counting days *with data* lets a weekly station be learned, and a habit outlive a winter.
An hourly station gets 3 hours, a daily one 48, and a weekly one 14 days, after three false alarms under the first limit of 3 days.

## A node that was away

The first sketch detected absences: a start, a lost link, a jump of the clock. One rule replaced all three: **before blaming a
station, sync, and look again.** Counting only the time spent watching would also work, but a laptop that is open for an hour a day
would take months to notice anything.

## Where an operator's word is kept

In the roster it would hold everywhere, but every gateway would pay to fetch it, and a first-release gateway would stop at it.
So it is kept on the machine that watches, and archives watch only if they serve the page or send messages. Otherwise one
resting station would fail `status --check` on thirty archives.

## Messages

A queue of events would need every place that raises an alert to feed it, and would lose what happens across a restart. The
notifier instead keeps what it has told, and sends the difference from what stands. That and the unsent messages are one file.

Stations pass their limits one by one, over the hour in which they would have synced. A fixed window of five minutes would make twelve
messages of that. So a difference waits until it has stopped changing, and each kind of alert waits by itself, so that a storm does
not hold up `below_three`.

A node that has just started has no `holders_dark` for 20 s, which looks just like its end. So ends wait for a minute in touch.
No sender can rule out a repeat if it crashes between a delivery and its note of it. The repeat has the same id.

## The page

Its 30 days are the days that the monitor keeps anyway, so there is no second store. Search and the page of one machine are plain
links and a form, rendered by the node, so they need no script and can be bookmarked. `prometheus-client` was not taken: all our
figures are read at the scrape, for which it wants a collector and an encoder for each, and our own three helpers are 25 lines.

A disk's pace is the median of its daily losses. A mean would take a new archive's first fill for its habit.

**Wrong guesses.** A station with old objects, and no arrival seen, was first shown as `sending`. It is now `not known`. And the test
at 420 stations found no savings on a gateway that had saved 2 MB: the account's first change of month, from none, wiped them out.
