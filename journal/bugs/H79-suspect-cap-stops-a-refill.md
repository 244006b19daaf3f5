# H79: the cap on suspect bytes stopped the refill of what three had signed for

**How it showed.** A tester of the core found it, on three real archives. A gateway with 1.2 GB was removed with `--trust-nothing`, and one archive came back empty. It stopped at the cap, and its `sync` exited 0.

**Cause.** As in [W105](W105-whole-without-what-was-declined.md), the cap yielded only to three claims. And a producer that had reached its cap was not waited for at all.

**Fix.** Two claims do while an archive is not whole, and it is not whole until it has what they claim.

**Test.** `an_emptied_archive_takes_what_two_others_claim_whatever_the_cap_on_suspect_bytes` held two of eight without the fix.

**Cost.** That of W105. If two of three archives lose their disks at once, the cap still holds.

**Attacked.** A tester read the change and reran the first script, which passed. Forks beyond the cap were [H101](H101-fork-beyond-the-suspect-cap.md).
