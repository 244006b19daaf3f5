# card61: preallocated file filled by raw writes is never read again

**Who found it.** The model tester `card`, on the unchanged programs of `2e17df333`.

**How it showed.** New records never arrive. `sync` and `close` exit 0.

**What it takes.** While the card is away, a logger fills a preallocated file's sectors directly, which moves no time.

**What it breaks.** Q151, Q122.

**Cause.** A file that had been compared at rest was trusted for as long as its stamp stayed, even across mounts.

**Fix.** On a card that can be unmounted, a file of whole sectors, or one that ends in padding, never counts as checked. So it is compared after each start and each mount. Comparing every file would read the whole card at each boot.

**Cost.** Those files are read once at each start. A file of another length, whose unfilled end is not padding, is still trusted.

**Test.** Its script in `testing/known/settled`.

**Why it is still open.** A file that is neither padded nor of whole sectors is still trusted by its stamp. No script shows that yet.
