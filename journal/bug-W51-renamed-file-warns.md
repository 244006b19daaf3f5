# W51: a renamed file warns of rows that it did not lose

**How it showed.** In two of the first 3,000 histories, seeds 972 and 1222. The tests play the first 500. It has not been played on real processes.

**Cause.** From their stories, and not proved: a file is unvouched under its first name, and is then renamed. `conflict.rs:cut_off` compares it with whatever ranks just below its first part. After rot or an image, that
need not be the file that it replaced.

**Still open.** All of it. The read has the right bytes, and `settle` ends the warning.
