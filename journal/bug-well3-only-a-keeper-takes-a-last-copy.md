# well3: under shares, only a keeper takes a last copy

**Who found it.** A model that attacked the fix of ford7 under shares.

**How it showed.** A gateway's three keepers died. It still had the file and its seal, and six archives had room. Its `sync` exited with 0, and the file could not be read. A running laptop did not mend rot either.

**Cause.** `Fetcher::offer_of` passes over the offers of a producer whose keeper this archive is not.

**Not fixed, and not tried.** A stand-in could take an offered run that no live archive claims. But it would then spend the radio whenever three holders are dark, and take copies with no keys, so it needs a rule for when they count as lost.

**Test.** Its script in `testing/known/bugs`, with and without `--laptop`.
