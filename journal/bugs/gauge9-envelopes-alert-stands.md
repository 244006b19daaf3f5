# gauge9: a moment without file descriptors left `disk_errors` standing

**Who found it.** A model that tested the newest fixes.

**How it showed.** A sound archive said "keeping envelopes" until it was restarted.

**Cause.** The routine check could not open the file, tried to write it again, and raised that. Only another such write could end the alert, and later checks found nothing to write.

**Fix.** A failed mending has a subject of its own, which the next check that passes ends. A failure to keep a new envelope still stands, since an intact file may lack that one.

**Test.** Its script.
