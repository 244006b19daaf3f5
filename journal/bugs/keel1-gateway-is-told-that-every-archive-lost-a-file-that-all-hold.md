# keel1: three archives signed that a file which all of them held was lost

**Who found it.** The model tester `keel`, on the unchanged programs of `2e17df333`.

**How it showed.** A machine was removed while a large file waited, a second file overtook it, and the link dropped between their arrivals. `sync` said that every archive had lost data, and the gateway raised `below_three`.

**Cause.** A range that jumps ahead begins with the foretold id of the batch before it. That id lay in the same field as the id of a batch that has landed. When the backlog ended, it became the front of the log, and the question named it as the tip. The removal had given the real batch another id, so no archive had that tip.

**Fix.** A foretold id has its own type, `Foretold`, which gives its id only for the next batch to name. A range that finishes hands its real last batch to the next.

**Cost.** None. The file of ranges is as it was: an id there is foretold if the range before ends at the same place.

**Test.** Its settled script, and `a_question_names_no_batch_that_was_only_foretold` in `crates/sync/src/publisher/tests/proofs.rs`.
