# yard7: a retired gateway exported to a removed laptop

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** A gateway was retired, and a laptop was removed later. The gateway's `export` succeeded in silence beside live archives, and the laptop's keys opened its files.

**Cause.** A machine that is out cannot make the check for removals, so the check counted as passed.

**Fix.** The check now ends as `StartCheck::Out`, and `export` refuses. It says to import a fresh courier's file, and then to add `--offline`.

**Cost.** Rescuing a removed machine's files takes `--offline`.

**Test.** Its script in `testing/known/settled`.
