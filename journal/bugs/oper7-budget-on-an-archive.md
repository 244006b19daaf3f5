# oper7: an archive's monthly budget bounded nothing

**Found by** a model that tested the operator's tools.

**How it showed.** With `budget_spent` standing, an archive carried 10 MB more on a budget of 300 kB, and called healthy archives dark.

**Cause.** A spent budget stopped it from following the others, but not from taking and relaying uploads.

**Fix.** An archive refuses the setting. Keeping to it would make the archive dark for the rest of the month while it counted in every quorum.

**Cost.** An archive that has the setting does not start until it is taken out.

**Test.** `an_archive_refuses_a_monthly_budget`.
