# desk15: `tail` left out a log that ended in a cluster of zeros

**Who found it.** A model that attacked the first fixes.

**How it showed.** It called the log not text, and exited with 0.

**Cause.** It judged by the last 8 kB, which were nearly all zeros.

**Fix.** Zeros do not count towards that sample, up to 16 MiB of them.

**Test.** The script.

**Cost.** More is fetched of a file that ends in zeros.
