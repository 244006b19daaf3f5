# share10: an archive that was no keeper refused a courier's file

**Who found it.** A model that tested shares, on real processes.

**How it showed.** `import` of less than a month's allowance exited with 3 every time.

**Cause.** Such an archive takes only a part of an allowance, so that a stolen gateway cannot spend a whole one at each.

**Fix.** An import may use the whole. Only the archive's own operator can bring one.

**What is left.** An archive that has used up its room still takes no file.

**Cost.** None.

**Test.** Its script in `testing/known/settled`.
