# share9: a file within its allowance waited for a dark keeper

**Who found it.** A model that tested shares, on real processes.

**How it showed.** With one keeper off, a file of under a third of what its gateway may send at once stayed at two copies beside nine live archives.

**Cause.** Each archive keeps its own count, so all that are no keepers split three allowances between them.

**Fix.** The place of each dark keeper falls to the next live and open archive in the ranking, which takes a whole allowance.

**Cost.** A stolen gateway gets one more allowance for each of its keepers that is dark.

**Test.** Its script in `testing/known/settled`.
