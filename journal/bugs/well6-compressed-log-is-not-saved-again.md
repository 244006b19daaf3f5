# well6: compressed log is not saved again

**Who found it.** A model that attacked the fix of left26.

**How it showed.** A rotated log was saved again if it was only renamed, and stayed unreadable if it was compressed.

**Cause.** The compressed file's cursor was started over, and was again taken for a repeat of its log, which readers list and cannot read.

**Fix.** A file that is saved again for a loss forgets which logs it repeats.

**Test.** Its script in `testing/known/settled`.
