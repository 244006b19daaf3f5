# ford6: a gateway that only couriers reach tells nobody of a lost base

**Who found it.** A model that attacked the newest fixes.

**How it showed.** Every `import` and `export` exited with 0, and a file that was put could not be read.

**Cause.** Only `sync` and `put --wait` report a delta that is not confirmed. A carried answer cannot tell a lost base from one whose holders are dark, which was ford5.

**Not fixed, and not tried.** The next export could carry the gateway's copy of the base. Or the answer could say whether every archive was heard, so that the base may be given up, and `import` may say so.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
