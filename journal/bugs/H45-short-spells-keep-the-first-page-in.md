# H45: short spells of link and one hanging address kept a gateway's first page in

**How it showed.** In attacking the fix of T05, on real processes. One of four archives hung, and the link dropped for four seconds, two seconds after each
connection. In 200 s the gateway published nothing, with three archives in reach.

**Cause.** After a start, each address must answer or be dialled in vain. Each new session began that wait again, and no session outlasted a dial that hung.

**Fix.** `publisher/clearance.rs` counts its calls to each address across sessions, and waits for none after eight. A call outlives its session, so an archive
that hangs up again and again cannot use them up any sooner. The wait for answers that an archive passes on also runs across sessions.

**Test.** `a_link_that_drops_before_a_hanging_dial_is_given_up_still_lets_a_page_out`. Without the fix no page left in twenty spells. On real processes the page
now left after 52 s. A laptop on the same link took 30 s, and was not changed.

**Cost.** An honest archive that eight calls in a row fail to hear counts as out of reach, even if the link's drops were why.

**Attacked.** Only by reading. We looked for a way in which a thief's archive could use up the eight calls to an honest one that is in reach, by hanging up, and found none.
