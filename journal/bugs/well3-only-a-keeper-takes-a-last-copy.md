# well3: under shares, only a keeper takes a last copy

**Who found it.** A model that attacked the fix of ford7 under shares.

**How it showed.** A gateway's three keepers died. It still had the file and its seal, and six archives had room. Its `sync` exited with 0, and the file could not be read. A running laptop did not mend rot either.

**Cause.** `Fetcher::offer_of` passes over the offers of a producer whose keeper this archive is not.

**Fix.** Under [the one question](../asking-what-is-lost.md), whichever archive is asked takes the copy, once no dark member can have the write. So nothing is sent while the keepers are only dark, and it is once they are removed.

The first try sent it with no keys: the removal made the gateway forget the seal that it keeps in memory. It now forgets that only if a machine that could read is out.

**Test.** Its script in `testing/known/settled`, with and without `--laptop`.
