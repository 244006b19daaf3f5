# K71: if a second admin admits the first archives, nothing is announced

**Who found it.** It was a stated limit. A model reproduced it on real processes.

**How it showed.** `admit` succeeded, and then every `put --wait` and read failed until the founder's laptop had heard of those archives.

**Cause.** Only the founder signs the first list, so that two admins who cannot hear each other cannot start two meshes.

**Fixed** for a mesh that is [founded with its archives](../founding.md). For any other it is a stated limit. Two first lists can now be [joined](../proof-for-one-list.md), so any admin could sign one. But until they met, each half would confirm writes that the other calls "not found", with no fault at all.
Having `admit` refuse was weighed again, and not built. Those archives do replicate while the founder is away, and only announcing waits, so a refusal would leave the data on the gateways' cards alone.
It would also stop an admin whose founder is about to sync, and two admins who each admit fewer than three would still get here.

**Test.** Its script in `testing/known/settled`.
