# Retract what is named

Status: current

## The problem

A retraction also hid every delta that rested on the named object, since those have its bytes. [We had tried the simple rule once](orphans.md#retractions), and taken it out.
The rule that stayed needed `--keep-later`, ids that spare a delta, a warning, a filter in `events`, and a gateway that judged its memos at every change of the roster.
It bred K5, lead5, loss1, loss2, loss5, loss14, sill4 and sill5.

Our wrong guess was that it protected something. The control of sill4 shows that it did not: the gateway heard of the retraction, sent the very same bytes again whole, and they read.
So the rule cost a whole file of radio to end where it began. Whether a version went as a delta is also chance, and must not decide what is shown.

## The choice

| | |
|---|---|
| Hide every later version of the name | It is not chance, but a correction is a later version too. |
| Refuse unless the admin decides about the later ones | It breaks every script that retracts an old version. |
| **Hide what is named, and list the rest** | Chosen. `--with-later` names the rest in the same record, so readers and gateways need no rule. |

The list has the later versions of the name, however they were sent, and any other file that rests on what is named. It leaves out later rows of the same log, and the next log under its name.

It costs no radio, and saves the whole file that each retraction of an old version used to cost. An earlier retraction no longer hides what it never named, which the changelog says.

## A version's id

A log's version is named by its last part, and a retraction of an earlier part cut rows out of it, with exit code 0 (user35).

| | |
|---|---|
| Always give the uncut bytes by id | A citation would go on working. But a script that pins the id from a listing would get the retracted rows, with only a warning. |
| Make a new id for the cut file | Every reader would have to find such ids in the roster's history. |
| **Exit with 3 while rows are cut out** | Chosen. The id gives what the logger wrote, or nothing. |

A read that also gives the listing's fingerprint has pinned its bytes already, so Python's reads by name go on working.
