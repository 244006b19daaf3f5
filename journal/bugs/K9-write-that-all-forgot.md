# K9: nobody missed a write that every archive had lost

**How it showed.** A model that tested the known limits put every archive back from a backup. The gateway had dropped its copy. Nothing raised an alert, and reads gave the older version in silence.

**Cause.** Only the gateway still knew of the write, and it told archives only of what it could send again.

**Fix.** A visit names what has had receipts and is no longer on the card (`publisher/forgotten.rs`). If its archive finds no trace of that, it asks every other for its list afresh, and then calls it *forgotten* (`follower/forgotten.rs`).
The gateway raises `below_three`, fails `sync` until `write-off`, and signs an account, so reads exit with 3.

| Who tells readers | |
|---|---|
| The archive notes the positions as once held. | A stolen gateway could grow that note without bound, and raise `damaged` on sound disks. |
| The gateway, once three archives agree. | It takes three sessions, and state that outlasts them. |
| **The gateway, on one archive's word.** | Chosen. Readers pass over the account of an object that is listed, so a liar gains only an alert, which the next honest welcome ends. |

**Cost.** A gateway that has dropped old copies sends one more short message at each visit. A welcome waits up to 2 s for the lists, and only if something seems to be missing.

**What stays.** Nothing is called forgotten while an archive is dark, since that may have it. A read's message says that the gateway's disk damaged the object, since an account has only one kind of loss.

**Test.** Its script.

**Since then.** [The one question](../asking-what-is-lost.md) has replaced this fix. The script stays.
