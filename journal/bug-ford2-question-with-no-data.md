# ford2: a courier's file with no new data gets no answer about a base

**Who found it.** A model that attacked the newest fixes.

**How it showed.** `watch-delete` kept a file trip after trip, while the importing laptop's node was not running.

**Cause.** Only data makes an import go online. `CarriedBases::advance` then has nobody to ask, and drops the question.

**Not fixed, and not tried.** `Deliverer::announce` should ask for a link if a letter has a question, and that should be dropped only once an archive has been asked.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
