# Whole answers

Status: replaced by [the reader on the roll call](certain-reads.md) and [real doubts](real-doubts.md)

**The problem.** Eight scripts got a stale, short or missing answer with exit 0 and no warning. One needed no fault at all: `get`
just after `put --wait` gave the version before. Reads asked the archives only when a name was *missing*, and warned only from a
heartbeat that could be 20 s old. `get`, `ls`, S3 and `recover read` each had a rule of their own.

## How to be fresh

These were argued, and only the last was built.

| | Why not |
|---|---|
| Call `sync` before each read | It waits for every producer, for bodies under `--keep all`, for the node's own uploads, and 1.5 s for any silent archive. |
| A lease: trust the have-lists for a second | A read just after a write is the case that failed. |
| Ask for a heartbeat, and wait for the follower | Heartbeats of archives that only dial are signed and rationed, so a busy S3 client would use them up and make those archives look dark. The follower fetches in its own order, and not at all under `--keep own`. |
| **Ask what they hold, and fetch the difference by query** | Chosen. It needs almost nothing of the engine, and the same two queries can be passed on to an archive that only dials. |

A follower's question is empty, since the reply comes behind any change to the have-list. Asking outright for 420 producers' runs
would be 34 kB from each of 30 archives for every `ls`; only a node that follows nobody pays that.

**When to stop waiting.** ([W98](bugs/W98-version-on-one-slow-archive.md) has since changed this.) All but two is enough, by the count of copies. We wait a little longer, as long again and 100 ms, because an
archive that lies is one of those two. One that misses that is not given it again for 30 s. An archive that is still catching up
counts as dark: otherwise a wiped one, being the quickest, could vouch alone for a mesh of three. With three or more dark nothing
can be promised, so a read succeeds and warns, but never says "not found".

## What stops a read

Only what the node knows. An archive's claim stops it only if the object could be on three archives, so one liar stops nothing
unless two others are dark.

A hole in a producer's log was the hard case. With the newest sent first, holes are ordinary. The batch after a hole tells them
apart at no cost in bytes: backlog names the batch before it, and after a loss there is none to name. A lost object has no name, so
it could be a later version of *any* older file of that gateway. All of those then exit 3 until `write-off`. That is harsh, and we
tried to narrow it. What is safe is that a loss cannot affect a file written after it.

Backlog on a gateway that is then wiped or removed is lost too, and at first stopped reads in the same way. A fault test showed what
that means: one dead card made a station's whole history, and every listing, exit 3 on every laptop. Had the gateway sent in order,
the same loss would have left no sign, so sending the newest first would have made reads worse. It now warns. A growing file with
such a gap still exits 3.

`recover read` cannot ask anybody. It writes all that it can, even what may be an old version, and then exits 3.

## Wrong guesses

- We took outboxes to start at one of 2^62 positions, and called any two within 2^31 one outbox. It is 2^48, so one wipe in 65,000
  would have looked like a loss. A review caught it, and the distance became 2^24. The watcher and the lives kept 2^31 and 2^32 of their own.
  Making them one showed a bug: backlog more than 2^24 from the *start* of a gateway's second outbox passed for an earlier outbox's. Only gaps are now
  measured against it. It is 2^28, and new outboxes start at one of 2^52 positions, which keeps the odds.
- A dead archive was sometimes not warned of: the question was passed on through a frozen one, and so counted as merely late.
- Analysts heard only every 2 s which archives a hub could reach, so one test in a few read nothing from a home server that had just dialled in.
- Own writes were first looked up in the outbox, beside the catalog. That served `get`, and left listings and growing files
  behind. They are now rows like any other, which deleted the second path.
