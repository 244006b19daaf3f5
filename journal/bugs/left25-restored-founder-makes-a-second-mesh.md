# left25: a restored founder makes a second mesh

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [lead10](lead10-second-first-list.md).

**How it showed.** A read of a confirmed file said "not found", with exit 1.

**Cause.** The laptop and its three new archives have had just the messages of a new mesh.

**Fixed** for a mesh that is [founded with its archives](../founding.md). For any other it is a stated limit. No fix is possible before the two halves meet, since to refuse here would refuse every new mesh.

**Test.** Its script in `testing/known/settled`.

**Expected to fail.** [A script](../../testing/known/bugs/left25_restored_founder_makes_a_second_mesh.py) shows it for a mesh that is founded with no archives.
