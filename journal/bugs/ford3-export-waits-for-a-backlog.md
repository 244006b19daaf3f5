# ford3: `export` waited for the watcher without end

**Who found it.** A model that attacked the newest fixes.

**How it showed.** Beside a log that outran the watcher, it wrote nothing and said nothing. It came with the fix of yard9.

**Cause.** It waited for a look as `sync` does, but has no `--timeout`.

**Fix.** After 20 seconds it writes what is saved, says that there is more, and exits with 3.

**Test.** Its script.
