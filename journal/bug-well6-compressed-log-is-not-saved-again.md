# well6: compressed log is not saved again

**Who found it.** A model that attacked the fix of left26.

**How it showed.** A rotated log was saved again if it was only renamed, and stayed unreadable if it was compressed.

**Cause.** By reading: `Tracker::save_again_among` passes over a cursor that `is_gone`, and the compressed file that was left out for it is not saved in its place.

**Not fixed, and not tried.** The compressed file's cursor would have to keep the stretches of the log that it stands for.

**Test.** Its script in `testing/known/bugs`.
