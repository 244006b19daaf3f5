# H40: a removed gateway's forks kept restarted archives catching up

**How it showed.** A thief gave different forks to two halves of the archives, which had just restarted. After its removal all digests
agreed, and some archives stayed `catching_up`, with no alert.

**Cause.** Of such a gateway the fetcher takes only what is trusted. Catching up waited for all that was claimed.

**Fix.** `has_all_we_would_take` goes by `all_that_counts` too: it waits for the trusted runs, and for no more.

**Test.** `catching_up_waits_for_what_is_trusted_of_a_removed_gateways_forks_and_for_no_more` failed without the fix. The script that showed
it, which is a race, found all well in four runs of four.

**Cost.** None.

**Attacked.** On real processes, after the forks and the removal, one archive of each half was killed, one of them was wiped, and a new one was admitted. All seven became ready, each `sync` ended, and the trusted version was read with no warning.
