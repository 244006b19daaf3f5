# card56: mapped file on a ram disk stops being saved

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A file stops being saved, and reads old in silence until a `sync` by hand.

**What it takes.** A file over 4 MiB on tmpfs is changed through a memory map.

**What it breaks.** Q151, P98.

**Cause.** A long file was compared for the last time when it was finished, even if that found a change.

**Fix.** A change that no stamp shows begins its stillness again. A long file on tmpfs is also compared from then on, less and less often, as short files are.

**Cost.** It is read again after 4, 16 and 64 times `watch-finished-after`. A change after a long silence is found as late as that, or at the next `sync`.

**Test.** Its script in `testing/known/settled`.
