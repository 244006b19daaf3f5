# pool5: a bad sector under the watcher's index is read again at every look

**Who found it.** A model that attacked the last fixes, on real processes. By reading, it is a regression from the fix of stress4, which made that file.

**How it showed.** In a folder of over 16,384 files, one bad sector was read about 70 times at every look. On a card that took 0.25 s to report each failure, a short-lived file was lost with no alert. With failures that came at once, nothing was lost.

**Cause.** `Shelf::find` and `Shelf::at` fall back at a failed read, but only a failed write renews the shelf.

**Not fixed.** It was found too late to try. A failed read could renew the shelf at the end of that listing.

**Test.** Its script, which is expected to fail, and is heavy.
