# K90: whoever swaps a ticket or a request gets the data

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** A swapped ticket gives a gateway's data to the liar's mesh, and a swapped request admits the liar.

**Cause.** `join` believes the ticket that it is given, and `admit` the request.

**Not fixed.** Neither side knows anything of the other but the file, so the swapped history is the true one with other keys. Only an id that a person carries can tell them apart. `join` and `admit` would have to require one, which breaks every script that enrols. The README no longer says to copy them however one likes. No fix was built.

**Test.** `K90` in `testing/known/bugs`, which is expected to fail.
