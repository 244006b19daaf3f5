# ford4: a delta rested on a base that had rotted before it got parity

**Who found it.** A model that attacked the newest fixes.

**How it showed.** On a full card, one flipped bit in an unsent file lost the later ones that were like it.

**Cause.** Making a second copy checks the body. Making parity in its place did not.

**Fix.** The body is checked first, and if it is damaged the new file goes whole.

**Test.** Its script.
