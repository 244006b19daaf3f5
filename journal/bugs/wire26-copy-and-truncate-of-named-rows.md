# wire26: a rotation by copying doubled a log whose rows begin with a word

**How it showed.** A model that tested files as loggers really write them found it. `sensor.out` and its copy were both listed, in silence.

**Cause.** The log counted as rows, since it had grown, and its copy as bytes. Their openings were of two kinds, so they were never compared.

**Fix.** Such a pair is compared byte for byte.

**Test.** `lines_that_begin_with_a_word_are_listed_once_though_they_are_copied_and_truncated`.
