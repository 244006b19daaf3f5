# alder1: a laptop cannot be retired beside a backlog that the others open

**Who found it.** A model tester.

**How it showed.** The class is HANG, and it takes only plain use. Some laptop or stolen machine has been removed before, and the last laptop that is older than that removal is now retired. `remove --not-stolen` then says "unsent data of gauge may be sealed only to ada", in each of these cases:

- A gateway has anything unsent, such as a photograph that waits for its budget. It had the new generation before it saved that, and the new laptop has that generation. To sync, as the refusal advises, does not help.
- A gateway has sent all, and has not called since the archives were restarted (`--restart`).
- A spare gateway was enrolled before the earlier removal, and never switched on (`--spare`). This refusal is cautious and may be meant, but it too lasts for good.

In a fleet of hundreds, some gateway is nearly always in one of these states. So the admin must use `--force`, which also drops the checks that are true, and is told to fetch the recovery phrase for nothing. It breaks Q80, since `last_to_open` names a laptop that is not the last. Each of the three forms showed in every play, and the control passed. `2e17df333` does not have it: in all three forms it retires the laptop, and the new one reads everything.

**Cause.** `may_hold_stranded_seals` in `crates/node/src/admin/last_keys.rs` clears a gateway only if it has shown late enough heads, and has nothing at all unsent just now. It does not ask when the unsent data was sealed. The heads come from sightings, which the archives forget when they restart.

**Fix.** The office now also asks what a gateway's arrived batches show (`crates/node/src/admin/late_batches.rs`). A batch whose capsule is sealed to a generation, under heads that end the doubt, proves that all which was saved after it is safe. It says where its own log began, and what was waiting in the others. So the gateway is cleared once that has arrived, whatever it has saved since. The proof is signed, outlasts a restart, and needs no new format or message. See [the design page](../every-write-opens.md).

Our first try took each log to be sent in order. The newest objects go first, so that could have cleared a gateway whose older backlog was unreported.

**Cost.** For each gateway that is still in doubt, the laptop fetches one batch and one capsule. If another log has a backlog, it halves the run to find the earliest such batch. This was not timed.

**What is left.** These are still refused, until the gateway is heard from with nothing waiting, or has sent what it saved before such a batch:

- A spare that was never switched on. Nothing tells it from a gateway that only couriers reach. No record says whether a removal ever travelled without its generation, and earlier releases would not have kept one. The refusal now says to remove such a gateway; to switch it on once also does.
- A gateway from which nothing that it saved since the removal has arrived, or whose backlog is older than that. Such a backlog may be sealed to an older generation, which is safe, but only the gateway could say so. This was reasoned, and not played.

**Tests.** `alder1` in `testing/known/settled`, with `--restart` and `--later`. The spare is `alder1` in `testing/known/bugs`. `but_a_gateways_arrived_batches_clear_it_though_every_sighting_is_forgotten`, and the tests in `late_batches.rs`.
