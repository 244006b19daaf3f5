# card53: compressed logs take a gateway to 100 mib

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** A gateway takes 99 MiB, or 55 with `--unended`.

**What it takes.** 24 logs grow and are gzipped while it is off, or 8,000 tables end in a wide unended row.

**What it breaks.** P111.

**Cause.** Each file's kept bytes were bounded, and their sum was not.

**Fix.** All go through [the store of remnants](../keeping-what-a-scan-saw.md), which has 1 MiB of memory and then spools them.

**Cost.** The rest is written to the card, in files with no name. In a debug build on a busy machine, the 24 logs left 5.5 MB that was not code. The 8,000 wide rows left 14.6 MB, against 10.4 MB with ended rows. That build's 24 MB of code puts `--unended` over the script's bound even with `--control`, and no release build was measured.

**Test.** Its script in `testing/known/settled`.
