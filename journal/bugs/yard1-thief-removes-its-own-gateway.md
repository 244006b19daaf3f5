# yard1: a gateway that a thief admitted and removed again stayed trusted

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** A stolen admin put its own gateway in a station's place, saved false files, and removed that gateway with `--not-stolen`. No alert stood once the laptop was removed. After a restatement without both, the false version was the latest, with exit 0.

**Cause.** Only a flag in a removal raised `theft_unanswered`, and the thief chose the flag. Every other statement of a former admin lapses, but that one did not. The restatement then carried the trust forward under the recovery key.

**Fix.** The question now stands for each machine that is out, of which something is trusted, unless an admin in office has spoken of it. `--keep-deeds` and `--not-stolen` give a leaving admin's answers again. A restatement that names a replacement which only the leaving admins admitted and removed trusts nothing of it.

I considered making all that only former admins trust suspect. That changes reads at an upgrade, and would hide years of honest gateways whenever an admin is robbed. The alert changes no read.

**Cost.** After an admin's theft, each machine that it had retired needs an answer. Until then the false files are read, as after a plain `remove`.

**Test.** `yard1` in `testing/known/settled`, and `the_question_of_a_theft_stands_unless_an_admin_in_office_has_answered`.
