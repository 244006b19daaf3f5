# left5: a page of one key lets another client miss a file

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [desk10](desk10-two-clients-one-marker.md).

**How it showed.** Three files of four were listed.

**Cause.** The node keeps one seam for each marker. A page of one key cannot end sooner, so it replaces the other client's.

**Fix.** The older seam then stands, so both clients are refused. To refuse only once would not do, since clients try a 503 again by themselves.

**Test.** Its script in `testing/known/settled`.

**Cost.** After such a move, a client of the older call that asks for one key a page is refused at that marker for up to ten minutes.
