# ford2: a courier's file with no new data gets no answer about a base

**Who found it.** A model that attacked the newest fixes.

**How it showed.** `watch-delete` kept a file trip after trip, while the importing laptop's node was not running.

**Cause.** Only data makes an import go online. `CarriedBases::advance` then has nobody to ask, and drops the question.

**Fix.** An import goes online if a letter has a question about a base. The question is kept until an archive has been asked, or the import ends.

**Cost.** With no archive in reach, the import of such a file now waits for its `--timeout`, as that of a file with data does. It then succeeds as before, and the gateway's next file asks again.

**Test.** Its script in `testing/known/settled`.
