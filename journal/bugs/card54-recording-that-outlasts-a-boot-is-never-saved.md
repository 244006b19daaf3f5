# card54: recording that outlasts a boot is never saved

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A recording is never saved, with no alert.

**What it takes.** Packing it takes longer than each boot.

**What it breaks.** P98, P64.

**Cause.** Packing begins again at each start, and goes at about a megabyte a second.

**Fix.** If a piece of 4 MiB or more was offered by an earlier run, and its file is finished by the uptime of all runs, it is packed with a fast level of zstd. Only one is in each run, since a backlog is all on offer after any restart.

**Cost.** That piece shrinks less. A file that cannot even be read within one boot is still never saved.

**Test.** Its script in `testing/known/settled`.
