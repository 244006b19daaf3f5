# left5: a page of one key lets another client miss a file

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [desk10](bug-desk10-two-clients-one-marker.md).

**How it showed.** Three files of four were listed.

**Cause.** The node keeps one seam for each marker. A page of one key cannot end sooner, so it replaces the other client's.

**Not fixed.** The marker could keep both seams, and be refused once.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
