# port14: a rotated copy stayed short if its last rows came late

**Who found it.** A model that tested the clients in a later round.

**How it showed.** No later run completed or named it.

**Cause.** Its new name was outside the pattern.

**Fix.** A run also looks at the copies whose names are a matching one with a key or one more ending, and completes those that are behind.

**Test.** The script.

**Cost.** A lookup for each such copy.
