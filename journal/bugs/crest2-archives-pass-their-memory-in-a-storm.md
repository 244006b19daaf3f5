# crest2: archives pass their memory in a storm

**Who found it.** The model tester `crest`, at `2e17df333`, with 120 archives and 10,000 gateways on 48 hosts.

**How it showed.** Archives took up to 461 and 641 MiB in two runs, against a bound of 256 (P111). Fast archives passed it after 15 s, before the mesh had [collapsed](crest1-mesh-collapses-and-stays-so.md). The rest grew during the collapse.

**Cause.** No heap of those runs was kept, and one machine does not reach the bound. So these three come from reading the code, beside `brink`'s profiles of a smaller mesh.

1. **The budget for uploads left out the mesh's own size.** It was 128 MiB, which the process pays nearly twice over in holes. It was sized for an archive that is otherwise empty. In that mesh the median archive had 172 MiB after 5 s. This fits the fast archives.
2. **Hearsay.** An archive to which the others look dark tells every follower what they had. Each follower kept every teller's word apart, even where it had heard the same from the dark archive itself. The bound was 262,144 runs. We reckon 300 to 400 bytes for each, and the whole was copied and encoded again every second, to see whether its file had changed. This fits the slow growth of all archives.
3. **Questions to all archives** were queued for peers that were not reading. Queues under 2 MiB escape the common bound, and there are 119.

**Fix.**

- The budget for uploads shrinks by 10 KiB for each machine of the roster, down to 16 MiB (`holder/admission.rs`). That figure is from archives that took 52 MiB with a roster of 4,000 producers, and 86 with their history.
- Hearsay that adds nothing to what an archive told us itself is dropped. Of the rest, three tellers' word is kept, and the bound is 65,536 runs.
- A connection with 64 KiB unsent gets no `AskAbout`, and is told what is stranded later.

**Not done.** The 119 queues still share no bound under 2 MiB each, since to hang up under overload is what fed the loop. **The fix has not been measured at full size,** so the bug is narrowed, and not shown to be gone. `national-hard-calm` is the test of that.

**Cost.** With 10,000 gateways, an archive takes some 170 to 300 uploads at once, and the others wait in turn.

**Tests.** `uploads_get_only_the_memory_that_a_large_roster_leaves` in `holder/tests/overload.rs`. `hearsay_is_kept_only_if_it_is_news_and_from_only_a_few_of_those_who_tell_it` and `questions_to_all_archives_do_not_pile_up_for_one_that_is_not_reading` in `follower/tests/overload.rs`.
