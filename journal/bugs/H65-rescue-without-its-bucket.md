# H65: `recover read` wrote nothing if the archive's bucket was gone or down

**How it showed.** A tester who played the operator found it. An archive had moved its old data to a bucket, which was gone. Its newer data was intact on its own disk. `recover read` waited for a minute, wrote nothing, and exited 1.

**Cause.** A read from a failing bucket ended in an error, and that ended the listing of the whole folder.

**Fix.** In a recovery, bytes that the bucket does not give read as lost, which the listing already steps over (`Tier::read_or_give_up`). It writes the rest, says what the bucket answered, and exits 3. It does not wait for a
bucket that says "not found". For any other failure it waits a minute, as before, and only once if the whole bucket is down. A running node still never takes an outage for a loss.

**Test.** `the_phrase_recovers_what_is_local_when_the_bucket_is_gone` and `the_phrase_recovers_what_is_local_when_the_bucket_is_down`: both exited 1 without the fix. The tester's script passes.
`recovery_waits_for_the_bucket_and_says_so_if_it_is_down` asked for the error that was the bug. It now asks that the damage is counted, and that the reason is kept.

**Cost.** A bucket that comes back after that minute is not tried again until the command is run again.

**Attacked.** A tester took each of a bucket's seven objects away in turn, cut each short, and then emptied the bucket. Every rescue that left a file out, or gave an older version, exited 3.
