# stress7: `sync` exited with 3 beside one broken link between archives

**Who found it.** A model that played storms on real processes. It had been seen once before, as K58.

**How it showed.** Two of three archives could not reach each other, and five to seven of eight syncs failed for writes that were announced.

**Cause.** An archive gathers signatures only from those that it is connected to, and its no ended the wait.

**Fix.** An archive whose own check has passed sends its one signature. The publisher then asks another, up to three times. It still fails if the only archive that reaches both others cannot be dialled.

**Cost.** A handshake for each further archive.

**Test.** `a_wait_goes_on_to_another_archive_if_its_own_cannot_gather_three_signatures`.
