# W200: noise in a `.dat` of text splits it from the deleted rows before it

**Open.** Its script is `testing/known/bugs/W200_noise_splits_a_joined_log.py`. The fix of [W187](W187-samples-that-pass-for-lines.md) caused it.

**How it showed.** A tester of fixes found it. Under `--watch-delete`, a `.dat` of text was deleted, made again and rightly joined. Its logger then wrote one NUL among rows that were framed by STX and ETX, as a power cut or a serial break can leave.
The deleted rows left the name, and every read warned. Before that fix it read whole, with no warning. Ten bytes of noise in a file of two rows did the same, and so did 2 kB in one of 200 rows, though 300 bytes did not.
In 32 more shapes of a noisy log, every split warned, and every row was still in a version.

**Cause.** A file that was joined is judged again whenever it changes (`still_fits`). If one look takes either end of it for binary, it is saved again as a file of its own, and that is never undone.

**Why it is open.** At that look, a few rows and then noise are much like a header of text and then the first binary records, which W187 joined in silence. The split could be left out if the new file's rows had the shape of the old one's,
but a header may have that shape too. So that could bring back a silent wrong answer in place of a warning, and it was not built. W187's fix stays, since its bug was the worse.

**Meanwhile.** Nothing is lost: `ls --versions` has the deleted rows. The warning lasts until an admin settles the name. Only a `.dat` is judged by its bytes, so a log that is called `.csv` or `.log` is not split in this way.
