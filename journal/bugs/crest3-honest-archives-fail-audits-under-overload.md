# crest3: honest archives fail audits under overload

**Who found it.** The model tester `crest`, at `2e17df333`. The model tester `brink` studied the logs.

**How it showed.** In [the collapse](crest1-mesh-collapses-and-stays-so.md), 357 verdicts were given against 89 honest archives, whose copies then stopped counting (P24). They came in housekeeping, and too soon for thirty failed samples. That leaves the question about a batch, where one timeout is a verdict.

**Cause.** A question counted as ignored once the archive had answered a ping that was *sent* ten seconds after it. That was meant to use no clock of ours, but it did. An archive that is ten seconds late reads the question and the ping in one go. The heartbeat leaves at once, and the answer waits for the disk.
The question also waited behind every query that the auditor had passed on for laptops, and a ping does not.

The first path is shown by a test. That it was the path in those runs is inferred, since their logs do not say.

**Fix.** The first heartbeat behind a question only shows that the question has been read. The time runs from when that *came*, and is longer by four times what that heartbeat took. Only the answer to a ping that is sent after all that makes a verdict.
A question about one batch goes ahead of longer queries. A connection that ends while its archive is not live is no failure.

**What lost.** Giving no verdict while heartbeats are slow would let a liar escape by delaying each by four seconds. With the rule above it gains at most 80 s.

**Cost.** An archive that answers pings and never proves its copies is discounted one heartbeat later for each question that it ignores.

**Test.** `an_archive_that_reads_a_question_and_later_pings_in_one_go_has_not_ignored_it` in `follower/tests/overload.rs`, which also sees the verdict come if the answer never does.

**Why it is still open.** Its test has not been seen to fail on `2e17df333`, and the storm that showed it has not been played again.
