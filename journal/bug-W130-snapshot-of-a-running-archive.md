# W130: an archive that is put back with its memory vouches for its old disk

**This bug is open.**

**How it showed.** A developer who went through the known limits showed it on real processes, with a frozen process for the snapshot. An archive signed for a write, and was put back to before that. The write's other two holders were dark.
A read gave the older version, and said that it had all that was replicated. That breaks B15 and P34.

**Cause.** An archive [proves that its disk lacks nothing](bug-W02-archives-vouch-without-proof.md) at each start, and here there is none.

**No fix is possible,** but to let every pause cost what [a crash does](bug-H76-one-restart-beside-two-dark.md). The process has the same memory, disk and clocks as one that was only paused, and the only archives that know better are dark.
A reader that hears either of those gets the right answer.

**Meanwhile,** stop an archive before taking a snapshot, or reboot it after putting one back.

**Test.** Its script in `testing/known`.
