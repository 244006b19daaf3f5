# lock5: the rows of a retracted upload come back in a copy

**Found by** a model that attacked the readers' newest fixes. It is more of back1.

**How it showed.** A table that was `put` was retracted and put again, and read with no warning.

**Cause.** `files_with_retractions` takes only parts of watched files.

**Not fixed.** It came too late to be tested. Such an object needs a layout of its own among the sources, and no sequels.

**Test.** Its script in `testing/known/bugs`.
