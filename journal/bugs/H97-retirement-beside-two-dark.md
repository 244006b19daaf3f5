# H97: retiring an archive while two others are dark stops S3

**How it showed.** A developer who went through the handbook's exceptions showed it, on real processes. Two of seven archives were dead, and a healthy third was removed, without `--force`. The other four had everything, but S3 gave 503,
and `get` called all six dark. P34 says that two dark archives cost no answer.

**Cause.** The fix of [W40](W40-removed-archive-and-two-dark-ones.md). A removed archive may have shared a write with just the two dark ones, and the removal does not say that it had handed everything on.

**Why it is not fixed.** The leaving archive would have to stop signing, and then prove to the others that they have all that it signed for. It is refused from the moment of its removal, so that takes a step before the removal, and a new message. That has not been built.
The laptop's count at the removal is no such proof. The two may be dark only to it, and sign for a write with the leaving one just after the count. To take that count for proof would bring W40's wrong answer back.

**Meanwhile** `cannot_vouch` names the dark archives. Bring them back, or remove them.

**Test.** Its script in `testing/known`.

**Ended** by [announcements](../announcements.md). A read goes by announcements, which a retired archive does not take with it. Four sure archives of seven make it certain.
