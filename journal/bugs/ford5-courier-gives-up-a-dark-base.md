# ford5: a courier's answer gave up a base whose holders were dark

**Who found it.** A model that attacked the newest fixes.

**How it showed.** Under shares, one trip during an outage made an orphan of a readable delta, and later syncs exited with 3. It came with the fix of left22.

**Cause.** One answer of "lacking" was final, where a link tries forty times. Giving up was meant to be the safe side, but it lasts after the holders are back.

**Fix.** A carried answer only ever shows a base. The next file asks again about the rest.

**Cost.** A base that really is lost keeps its deltas unconfirmed until the gateway has a link, as before. That is ford6.

**Test.** Its script.
