# core6: among five archives, an old card missed an announced removal

**Who found it.** A model that tested the quorums, on real processes.

**How it showed.** Two archives were dark, and a third and the card were put back. The removed laptop read what the gateway then published.

**Cause.** Among five or fewer the check asked for no certain read, so the answer of an unsure archive counted.

**Fix.** The check is the same at every size. See [the design](../one-start-check.md).

**Cost.** Where no read is certain, a gateway that starts sends nothing.

**Test.** `among_five_an_archive_that_may_have_an_old_disk_does_not_let_a_gateway_start`.
