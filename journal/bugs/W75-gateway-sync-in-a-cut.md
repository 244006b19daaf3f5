# W75: a gateway that keeps others' objects called itself caught up when its link dropped

**How it showed.** A tester of the core found it, on real processes. A gateway with `--keep all` lost its link with 21 of 60 objects fetched, and its `sync` exited 0.
If it had only just started, a drop of one second made that `sync` wait for ever instead.

**Cause.** [W01](W01-dropped-link-passes-for-caught-up.md)'s fix left gateways out, so one gave up all that it lacked when its session ended. And nothing made it dial again for a fetch.

**Fix.** A gateway hears one archive at a time. If that one goes, it aims afresh at what the next one claims, and it dials until it has one.

**Test.** `a_gateway_that_keeps_all_has_not_caught_up_when_its_link_drops_and_dials_again_until_it_has` failed without the fix. The script that showed the bug now sees `sync` time out.

**Cost.** Such a gateway goes on dialling, with its usual backoff, until it has caught up. One that keeps only its own objects is as before.

**Attacked.** On real processes, in the midst of a `sync`: the link dropped four times, the archive was killed, and the link was cut for 20 s. Each `sync` ended with all the files. The cut cost 40 dials to four archives, and no busy loop.
An archive that came back wiped did end it early, which is [W88](W88-caught-up-with-an-empty-archive.md).
