# Reading with no link

Status: current

**The problem.** With `--keep all` and no link, nothing could be read: the laptop had every byte and no seal. That was on purpose,
since seals on a laptop outlive any rewrap. The owner of the laptop should be the one to choose.

The options were argued, and only the last was built.

| What to keep | |
|---|---|
| Plaintext | That is `get -r`. The passphrase does not cover it, and S3 cannot serve it. |
| Each object's key | The tightest: a thief gains exactly what is pinned. But it needs a new wrapping under the machine's key, and 32 bytes or more for each of 200 million objects. |
| Bodies in the store, by the follower | Segments never change, so `unpin` could erase nothing. |
| **Ciphertext in a file of its own, and capsules as archives send them** | No new cryptography, and the passphrase covers it, since a seal opens only with the machine's key. The cost is that a capsule also opens its neighbours, given their ciphertext. The threat model says so. |

**Keeping up.** Listing the prefix again at each change costs as much as the pin is large. The keeper follows the store's arrivals
instead, and writes each batch down as owed before it tries it, so that one lost object holds up no other.

**A pin does not imply `--stale`.** It would be convenient. But a laptop whose link has died silently would then serve old versions
to a program that reads through S3, which is the fault that [whole answers](whole-answers.md) cured.

**Leaving `--keep all` erases nothing.** A command that stands in for a stopped node does not know the flags that it was run with, and
would have erased the seals on the train.
