# fresh9: a retirement took an announced file for unsent

**Found by** `a_removal_trusts_what_is_announced_though_all_that_hold_it_are_dark`, which failed now and then on a busy host.

**How it showed.** `remove --not-stolen` said that a gateway had the only copy of a file, and advised `--force`. The file was confirmed, but its three holders were dark.

**Cause.** The fix of tide12 compares a gateway's last report with what the archives in reach list. The report could be from before the upload, and only the dark archives listed the file.

**Fix.** What is announced has three receipts, so it counts as arrived too. The plan already read the announcements, and now does so first.

**Test.** That test, and the script. Which report an archive keeps depends on timing, so the script failed in one run of ten without the fix.
