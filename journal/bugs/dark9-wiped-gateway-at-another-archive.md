# dark9: a wiped gateway stayed in conflict at another archive

**Who found it.** A model that attacked the first fixes.

**How it showed.** A gateway's keepers only dial. It came back with a wiped card while the one holder with an address was off, and stayed with another archive. A name that it saved again was a conflict after every sync.

**Cause.** An archive shows a visitor only the batches that it has itself, and one that is no keeper fetched none.

**Fix.** At a visit, such an archive adds to its share the last batch of each replicated log that lies far from the visitor's own runs. It shows that at the next visit.

**Options.** To have every holder follow the end of each log would make each one-time stand-in a keeper for good.

**What is left.** A laptop, or a gateway with `--keep all`, names no runs at a visit, and so was not helped until [left16](left16-wiped-gateway-that-keeps-all.md) was fixed.

**Cost.** One more copy of one batch for each earlier card.

**Test.** Its script in `testing/known/settled`.
