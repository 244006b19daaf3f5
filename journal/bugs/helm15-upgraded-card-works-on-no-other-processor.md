# helm15: upgraded card works on no other processor

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** An upgraded gateway's card does not work in a machine with another processor. Every command ends in a shell's syntax error, so its files stay unsent.

**What it takes.** A dead gateway's card is put into a laptop or a newer board.

**What it breaks.** Q81.

**Cause, from reading that commit.** `exec` hands a foreign program to `/bin/sh` (`platform/src/unix/launch.rs:53`), so the fallback at `cli/src/launcher.rs:153` is never reached.

**A fix to try.** Use `execve`, or check the slot's platform.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
