# dark1: `sync` of a whole copy exited 0 with a station missing

**Found by** a model that attacked the first fixes.

**How it showed.** Under shares, the one holder with an address was dark. The laptop listed the objects, held none, and said `ready`.

**Cause.** A roll call lists batches through go-betweens. Bodies come only from archives that the laptop follows, and nothing compared the two.

**Fix.** `sync` ends by looking for listed batches that are not held. It tries once more, and exits 3 if an archive may have them. **It does not fetch them through a go-between,** which the follower cannot do. They come once repair has given a copy to an archive with an address.

**Test.** Its script in `testing/known/settled`.

**Cost.** Each `sync` of such a laptop goes through its list of batches.
