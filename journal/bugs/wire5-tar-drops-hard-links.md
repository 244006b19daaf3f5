# wire5: `put --tar` dropped hard links and exited with 0

A model that tested the connectors found it. One name of the stream was not saved, with only a line that said it was skipped.

**Cause.** A hard link has no bytes in the stream, and was skipped like a device.

**Fix.** The other files are saved, and the command then fails, naming `tar --hard-dereference`.

**Cost.** Such a stream now gives the exit code 1.

**Test.** The bug's script.
