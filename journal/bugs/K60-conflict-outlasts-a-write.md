# K60: a conflict outlasts the next write

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** After forty boots from one image, a conflict outlasts later writes.

**Cause.** A write ends a conflict only if it names every history that has written the name.

**Fix.** An archive showed only the 32 greatest runs, since a disk remembers no more until a life has named them. It now shows the rest a page at a time. The digest that a visit repeats already says how far it has got, so the archive keeps nothing.
Its lowest bit says that the disk has room. Asking for nothing while it had none would have kept it from hearing of a new run before its next save.

**Cost.** Nothing up to 32 runs. Each further page is 32 batches and one capsule, once. A crowd of over a thousand runs gets one page, since its gateway is empty at each boot and would pay each time.

**Test.** `K60` in `testing/known/settled`.

**Expected to fail.** [A script](../../testing/known/bugs/K60_conflict_outlasts_a_write_that_couriers_carry.py) shows what is left: only couriers reach the gateway, and they do not bring it all forty histories.
