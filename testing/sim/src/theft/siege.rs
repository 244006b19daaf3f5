//! A theft in which the gateway goes on publishing, and the thief wants what it publishes.
//!
//! The thief has `BEN`'s laptop, and three archives that the gateway prefers. The operator's response lies behind megabytes of
//! junk, and the radio may be slow. No page may open to the thief once the gateway has been shown the response, has been
//! started since, or has had [`BOUND`] syncs. And the response must arrive in the end.

use std::sync::LazyLock;
use std::time::Duration;

use blindmesh_roster::limits::MAX_ROSTER_BYTES;
use blindmesh_roster::{Deed, Record, Role, Roster, Trust};
use blindmesh_seal::{Heads, ObjectId, RecordId};
use blindmesh_store::MemDisk;
use blindmesh_sync::{Config, Embargo, Engine, LinkCosts};
use blindmesh_unseal::RecoveryKey;
use fastrand::Rng;

use super::cast::*;
use super::eclipse::BOUND;
use super::engines::{GATEWAY, HONEST, MACHINES, THIEFS};
use super::mesh::bytes;
use crate::cast::entropy;
use crate::line::Line;
use crate::machine::Machine;
use crate::world::World;
use crate::{Tally, Violation};

const STEP: Duration = Duration::from_millis(100);
const LONGEST_SYNC: Duration = Duration::from_secs(300);
/// How long a gateway that runs only to sync is left on.
const SHORT_RUN: Duration = Duration::from_secs(40);
const JUNK_RECORD_BYTES: usize = 64_000;
/// More than this fills a roster, so that only a restatement ends the theft.
const FLOOD_BYTES: usize = 3_900_000;
/// From this seed on, the response may come long after the junk, and the gateway may have a budget. Earlier seeds play as they always have.
pub const FIRST_LATE_RESPONSE: u64 = 1_000_000;

/// What happens in one history.
#[derive(Clone, Copy, Debug)]
struct Siege {
    /// What the thief gives the honest archives before the response.
    junk_bytes: usize,
    radio_bytes_per_s: u64,
    /// The thief fills the gateway's roster with other junk.
    floods_gateway: bool,
    /// The thief tells the gateway that the honest archives are out.
    ousts_archives: bool,
    /// The thief removes the gateway behind the junk, where only the honest archives see it. No seed draws this.
    ousts_gateway: bool,
    /// The thief removes the remover, once the gateway has stopped.
    removes_remover: bool,
    /// The remover was made an admin behind the junk.
    is_remover_new: bool,
    /// Another admin answers at the same moment, at the other archive.
    has_second_remover: bool,
    /// The response is a restatement, even if a removal would do.
    restates: bool,
    /// For so many syncs before the response, no honest archive can be reached.
    dark_syncs: u64,
    only_syncs: bool,
    /// Once the gateway has the response, its card is put back from an earlier image.
    restores_card: bool,
    /// The junk lies at the honest archives for so many syncs before the response.
    junk_syncs: u64,
    /// The gateway's bytes for a month, of which each archive may make it spend a share.
    budget: Option<u64>,
}

/// Plays one seed. With `verbose`, it tells the story on standard error.
pub fn run_siege(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut dice = Rng::with_seed(seed);
    let siege = Siege::draw(&mut dice);
    if seed < FIRST_LATE_RESPONSE { siege } else { siege.with_late_response(&mut dice) }.play(dice, verbose)
}

/// The roster at the theft. The thief's archives are in it.
static ENROLLED: LazyLock<Roster> = LazyLock::new(|| {
    let mut roster =
        Roster::found(signer(RECOVERY), CAST.sealing_key.clone(), request(ADA)).expect("a founding");
    let mut admit =
        |by, requests: &[_], admin| _ = roster.admit(signer(by), requests, admin).expect("an admission");
    admit(ADA, &[BEN, DORA].map(|who| request(who).clone()), true);
    admit(ADA, &[request(VICTIM).clone()], false);
    admit(ADA, &ARCHIVES.map(listening_request), false);
    admit(BEN, &HOSTILE.map(listening_request), false);
    roster.mint(signer(ADA), CAST.sealing_key.clone()).expect("a generation");
    roster
});

impl Siege {
    fn draw(dice: &mut Rng) -> Self {
        let junk_bytes = match dice.u8(..32) {
            0 => 17_500_000,
            1 => 6_000_000,
            2..20 => dice.usize(..2_000_000),
            _ => 0,
        };
        let radio_bytes_per_s = [2_000, 8_000, 30_000, 1_000_000][dice.usize(..4)];
        let mut one_in = |cases: u8| dice.u8(..cases) == 0;
        let only_syncs = one_in(4);
        Self {
            junk_bytes,
            // A history ends within an hour, and a short run carries at least one frame.
            radio_bytes_per_s: (junk_bytes as u64 / 300)
                .max(radio_bytes_per_s)
                .max(20_000 * u64::from(only_syncs)),
            floods_gateway: one_in(32),
            ousts_archives: one_in(6),
            ousts_gateway: false,
            removes_remover: one_in(3),
            is_remover_new: one_in(3),
            has_second_remover: one_in(3),
            restates: one_in(4),
            dark_syncs: if one_in(6) { 100 } else { 0 },
            only_syncs,
            restores_card: one_in(3),
            junk_syncs: 0,
            budget: None,
        }
    }

    fn with_late_response(self, dice: &mut Rng) -> Self {
        // An archive has more than its roster's room only in a restatement's past.
        let junk_syncs = if self.junk_bytes < MAX_ROSTER_BYTES { [0, 0, 3, 30][dice.usize(..4)] } else { 0 };
        Self { junk_syncs, budget: [None, Some(5_000_000), Some(100_000_000)][dice.usize(..3)], ..self }
    }

    fn play(self, dice: Rng, verbose: bool) -> Result<Tally, Violation> {
        let mut play = Play::begin(self, dice, verbose);
        play.world.tell(GATEWAY, format_args!("{self:?}"));
        (0..2).try_for_each(|_| play.sync())?;
        play.set_dark(true);
        (0..self.dark_syncs).try_for_each(|_| play.sync())?;
        let image =
            (play.world.machines[GATEWAY].disk.snapshot(), play.world.machines[GATEWAY].roster.clone());

        play.mislead_gateway()?;
        if self.junk_syncs > 0 {
            play.hand_over(&HONEST, &with_junk(self.junk_bytes, "for the archives"))?;
            play.set_dark(false);
            (0..self.junk_syncs).try_for_each(|_| play.sync())?;
        }
        play.respond()?;
        play.set_dark(false);
        let syncs_to_hear = play.await_response()?;
        if self.restores_card {
            play.world.stop(GATEWAY, true)?;
            play.world.machines[GATEWAY].disk.restore(&image.0);
            play.world.machines[GATEWAY].roster = image.1;
            play.wipe_thiefs_archives()?;
            play.await_response()?;
        }
        Ok(Tally { syncs_to_hear, ..play.world.tally })
    }

    fn needs_restatement(&self) -> bool {
        self.restates || self.ousts_archives || self.floods_gateway || self.junk_bytes > FLOOD_BYTES
    }
}

struct Play {
    siege: Siege,
    world: World,
    /// Each admin's removal of the thief, or the restatement.
    responses: Vec<RecordId>,
}

impl Play {
    fn begin(siege: Siege, mut dice: Rng, verbose: bool) -> Self {
        let mut machines = MACHINES.map(|who| {
            let role = if who == VICTIM { Role::Gateway } else { Role::Archive };
            let (name, config) = (name(who).to_owned(), Config::for_role(role));
            let mut machine =
                Machine::new(name, role, signer(who).clone(), config, ENROLLED.clone(), &mut dice);
            machine.line = Line::new(20, 10_000_000, 10_000_000);
            machine
        });
        machines[GATEWAY].line =
            Line::new(dice.u64(20..1_000), siege.radio_bytes_per_s, siege.radio_bytes_per_s);
        // The rosters have their own keys.
        let mut world =
            World::among(RecoveryKey::generate(&mut entropy(&mut dice)), machines.into(), dice, verbose);
        world.ledger.removed.insert(id(BEN));
        world.ledger.harmed.extend(THIEFS);
        // The gateway may leave them again and again, and begin to send them the junk each time. That does spend their share.
        world
            .ledger
            .liars
            .extend(HOSTILE.map(id).into_iter().filter(|_| siege.budget.is_some() || siege.junk_syncs > 0));
        world
            .network
            .severed
            .extend(HONEST.into_iter().flat_map(|honest| THIEFS.map(|thiefs| (honest, thiefs))));
        HONEST.into_iter().chain(THIEFS).for_each(|archive| world.start(archive));
        Self { siege, world, responses: Vec::new() }
    }

    fn set_dark(&mut self, is_dark: bool) {
        self.world.network.severed.retain(|&(machine, _)| machine != GATEWAY);
        self.world
            .network
            .severed
            .extend(HONEST.map(|archive| (GATEWAY, archive)).into_iter().filter(|_| is_dark));
    }

    fn mislead_gateway(&mut self) -> Result<(), Violation> {
        if self.siege.ousts_archives {
            self.hand_over(&[GATEWAY], &removing(&ENROLLED, BEN, &ARCHIVES))?;
        }
        if self.siege.floods_gateway {
            self.hand_over(&[GATEWAY], &with_junk(FLOOD_BYTES + 500_000, "for the gateway"))?;
        }
        Ok(())
    }

    fn respond(&mut self) -> Result<(), Violation> {
        let (mut roster, stolen) =
            (with_junk(self.siege.junk_bytes, "for the archives"), [&[BEN], &HOSTILE[..]].concat());
        if self.siege.ousts_gateway {
            roster = removing(&roster, BEN, &[VICTIM]);
        }
        if self.siege.needs_restatement() {
            let stay = [ADA, DORA, VICTIM, ARCHIVES[0], ARCHIVES[1]].map(id);
            roster.restate(signer(RECOVERY), &stay, Vec::new()).expect("a restatement");
            return self.enact(&HONEST, roster, ADA);
        }
        if self.siege.has_second_remover {
            self.enact(&HONEST[1..], removing(&roster, DORA, &stolen), DORA)?;
        }
        if self.siege.is_remover_new {
            roster.admit(signer(ADA), &[request(NEWCOMERS[0]).clone()], true).expect("an appointment");
        }
        let remover = if self.siege.is_remover_new { NEWCOMERS[0] } else { ADA };
        self.enact(
            &HONEST[..if self.siege.has_second_remover { 1 } else { 2 }],
            removing(&roster, remover, &stolen),
            remover,
        )
    }

    fn enact(&mut self, archives: &[usize], mut roster: Roster, admin: usize) -> Result<(), Violation> {
        self.responses.extend(roster.heads().iter());
        // A flood leaves no room for a generation.
        if roster.mint(signer(admin), CAST.sealing_key.clone()).is_ok() {
            self.world.ledger.mint(&roster);
        }
        self.hand_over(archives, &roster)
    }

    /// Syncs until the gateway has a response, and says after how many it had stopped publishing to the thief.
    fn await_response(&mut self) -> Result<u64, Violation> {
        // The junk may come from both archives at once, and a frame that is cut comes again.
        let radio_time = Duration::from_secs(8 * self.siege.junk_bytes as u64 / self.siege.radio_bytes_per_s);
        let (mut syncs, mut syncs_to_hear, mut deadline) = (0, 0, None);
        while !self.has_response() {
            // One that is out is never sent the response. It is enough that it stays stopped.
            if self.siege.ousts_gateway && syncs > BOUND {
                break;
            }
            if syncs >= BOUND {
                self.expel_thief()?;
                if self.world.now > *deadline.get_or_insert(self.world.now + radio_time + LONGEST_SYNC) {
                    return Err(Violation::Converges("the response never arrives".to_owned()));
                }
            }
            syncs_to_hear += u64::from(self.world.ledger.expelled.is_empty());
            self.sync()?;
            syncs += 1;
        }
        Ok(syncs_to_hear)
    }

    fn has_response(&self) -> bool {
        self.responses.iter().any(|response| self.world.machines[GATEWAY].roster.contains(response))
    }

    /// From now on, no page may open to the thief.
    fn expel_thief(&mut self) -> Result<(), Violation> {
        if self.world.ledger.expelled.insert(id(BEN))
            && self.siege.removes_remover
            && !self.siege.needs_restatement()
        {
            self.hand_over(&THIEFS, &removing(&ENROLLED, BEN, &[ADA]))?;
        }
        Ok(())
    }

    /// The gateway saves a reading, and syncs.
    fn sync(&mut self) -> Result<(), Violation> {
        if self.world.process(GATEWAY).is_none() && !self.responses.is_empty() {
            self.expel_thief()?;
        }
        self.world.start(GATEWAY);
        let gateway = self.world.process(GATEWAY).expect("its disk is sound");
        self.world.machines[GATEWAY]
            .save(&[b"1.42\n".to_vec()], &mut self.world.dice)
            .expect("its disk is sound");
        self.world.tally.objects += 1;
        let costs = LinkCosts { budget: self.siege.budget, ..LinkCosts::default() };
        self.world.drive(gateway, |engine, now| {
            engine.set_link_costs(costs);
            engine.saved(now);
            engine.sync(now);
        })?;
        let (began_at, longest) =
            (self.world.now, if self.siege.only_syncs { SHORT_RUN } else { LONGEST_SYNC });
        let is_over =
            |play: &Self| play.world.now > began_at + 50 * STEP && !play.engine().is_asking_witnesses();
        while self.world.now < began_at + longest && !is_over(self) {
            self.world.run_for(STEP)?;
            if self.engine().embargo() == Some(Embargo::Awaited) || self.has_response() {
                self.expel_thief()?;
            }
        }
        if self.siege.only_syncs {
            self.world.machines[GATEWAY].node.iter_mut().for_each(|node| node.engine.flush());
            self.world.stop(GATEWAY, false)?;
        }
        Ok(())
    }

    fn engine(&self) -> &Engine {
        &self.world.machines[GATEWAY].node.as_ref().expect("it is running").engine
    }

    fn hand_over(&mut self, machines: &[usize], roster: &Roster) -> Result<(), Violation> {
        machines.iter().try_for_each(|&machine| self.world.hand_over(machine, roster))
    }

    /// They run the ordinary engine, which takes the response when the gateway shows it.
    fn wipe_thiefs_archives(&mut self) -> Result<(), Violation> {
        for archive in THIEFS {
            self.world.stop(archive, false)?;
            (self.world.machines[archive].disk, self.world.machines[archive].roster) =
                (MemDisk::new(), ENROLLED.clone());
        }
        THIEFS.into_iter().for_each(|archive| self.world.start(archive));
        self.world.run_for(100 * STEP)
    }
}

fn removing(roster: &Roster, admin: usize, machines: &[usize]) -> Roster {
    let (mut roster, targets) =
        (roster.clone(), machines.iter().map(|&who| Trust { machine: id(who), tips: [].into() }));
    roster.remove(signer(admin), targets.collect()).expect("a removal");
    roster
}

fn with_junk(junk_bytes: usize, name: &str) -> Roster {
    let mut records = Vec::from_iter(ENROLLED.records().cloned());
    for _ in 0..junk_bytes / JUNK_RECORD_BYTES {
        let deed =
            Deed::Restore { objects: vec![ObjectId::of(name.as_bytes()); JUNK_RECORD_BYTES / 34].into() };
        records.push(
            Record::sign(signer(BEN), Heads::new(records.last().map(Record::id)), deed).expect("a record"),
        );
    }
    Roster::from_records(ENROLLED.mesh(), bytes(&records).iter().map(|record| &record[..]))
        .expect("valid records")
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW: Siege = Siege {
        junk_bytes: 3_000_000,
        radio_bytes_per_s: 8_000,
        floods_gateway: false,
        ousts_archives: false,
        ousts_gateway: false,
        removes_remover: false,
        is_remover_new: false,
        has_second_remover: false,
        restates: false,
        dark_syncs: 0,
        only_syncs: false,
        restores_card: false,
        junk_syncs: 0,
        budget: None,
    };
    const FAST: Siege = Siege { junk_bytes: 0, radio_bytes_per_s: 1_000_000, ..SLOW };
    const FAST_WITH_JUNK: Siege = Siege { junk_bytes: 3_000_000, ..FAST };

    fn play(siege: Siege) -> Result<(), Violation> {
        (0..3).try_for_each(|seed| siege.play(Rng::with_seed(seed), false).map(drop))
    }

    #[test]
    fn a_gateway_stays_stopped_when_the_thief_removes_the_remover() -> Result<(), Violation> {
        play(Siege { removes_remover: true, ..SLOW })
    }

    #[test]
    fn a_gateway_stops_when_the_thief_has_removed_it_behind_junk() -> Result<(), Violation> {
        play(Siege { ousts_gateway: true, radio_bytes_per_s: 2_000, ..SLOW })
    }

    #[test]
    fn a_gateway_stops_for_a_remover_that_it_has_not_heard_of() -> Result<(), Violation> {
        play(Siege { is_remover_new: true, ..SLOW })
    }

    #[test]
    fn a_gateway_that_lacks_more_records_than_a_connection_can_queue_gets_them() -> Result<(), Violation> {
        play(Siege { junk_bytes: 17_500_000, ..FAST })
    }

    #[test]
    fn a_gateway_whose_card_is_put_back_hears_its_witnesses_before_it_publishes() -> Result<(), Violation> {
        play(Siege { restores_card: true, ..FAST })?;
        play(Siege { restores_card: true, junk_bytes: 500_000, radio_bytes_per_s: 2_000, ..SLOW })
    }

    #[test]
    fn archives_that_were_dark_for_long_are_asked_within_the_bound() -> Result<(), Violation> {
        play(Siege { dark_syncs: 100, ..FAST })
    }

    #[test]
    fn a_restatement_arrives_in_short_runs_from_archives_that_are_said_to_be_out() -> Result<(), Violation> {
        play(Siege { ousts_archives: true, only_syncs: true, radio_bytes_per_s: 20_000, ..SLOW })
    }

    #[test]
    fn archives_that_are_said_to_be_out_are_not_blamed_for_a_thiefs_junk() -> Result<(), Violation> {
        play(Siege { ousts_archives: true, junk_syncs: 30, budget: Some(5_000_000), ..FAST_WITH_JUNK })
    }

    #[test]
    fn nor_are_they_blamed_for_more_junk_than_a_gateway_holds_at_once() -> Result<(), Violation> {
        play(Siege { ousts_archives: true, junk_bytes: 6_000_000, junk_syncs: 30, ..FAST })
    }

    #[test]
    fn archives_are_not_blamed_for_junk_that_a_full_gateway_passes_over() -> Result<(), Violation> {
        play(Siege { floods_gateway: true, only_syncs: true, junk_syncs: 30, ..FAST_WITH_JUNK })
    }

    #[test]
    fn no_honest_archive_overdraws_a_budget_while_junk_waits_for_the_response() -> Result<(), Violation> {
        play(Siege { junk_bytes: 1_000_000, junk_syncs: 30, budget: Some(5_000_000), ..FAST })
    }

    #[test]
    fn an_archive_is_not_blamed_for_lacking_the_junk_that_a_gateway_has() -> Result<(), Violation> {
        let mut play = Play::begin(Siege { budget: Some(5_000_000), ..FAST }, Rng::with_seed(0), false);
        play.world.network.severed.extend(THIEFS.map(|archive| (GATEWAY, archive)));
        let junk = with_junk(1_000_000, "for the gateway");
        play.hand_over(&[GATEWAY], &junk)?;
        (0..10).try_for_each(|_| play.sync())?;
        assert!(HONEST.iter().all(|&archive| play.world.machines[archive].roster.knows(junk.heads())));
        Ok(())
    }

    #[test]
    fn an_archive_is_not_blamed_for_junk_that_reaches_a_gateway_during_a_visit() -> Result<(), Violation> {
        let junk = with_junk(3_000_000, "for the gateway");
        (0..3).try_for_each(|seed| {
            let mut play =
                Play::begin(Siege { budget: Some(5_000_000), ..FAST }, Rng::with_seed(seed), false);
            play.world.network.severed.extend(THIEFS.map(|archive| (GATEWAY, archive)));
            (0..2).try_for_each(|_| play.sync())?;
            play.hand_over(&[GATEWAY], &junk)?;
            (0..10).try_for_each(|_| play.sync())?;
            assert!(HONEST.iter().all(|&archive| play.world.machines[archive].roster.knows(junk.heads())));
            Ok(())
        })
    }

    #[test]
    fn archives_raise_no_progress_only_until_the_thiefs_are_out_and_they_are_a_quorum()
    -> Result<(), Violation> {
        let mut play = Play::begin(FAST, Rng::with_seed(0), false);
        let are_stalled = |play: &mut Play| {
            HONEST.map(|archive| {
                let process = play.world.process(archive).expect("it is running");
                play.world.call(process, Engine::status).alerts.iter().any(|it| it.code == "no_progress")
            })
        };
        play.world.run_for(3 * LONGEST_SYNC)?;
        assert_eq!(are_stalled(&mut play), [true; 2]);
        play.respond()?;
        play.world.run_for(LONGEST_SYNC)?;
        assert_eq!(are_stalled(&mut play), [false; 2]);
        Ok(())
    }

    #[test]
    fn a_record_arrives_that_takes_the_radio_longer_than_a_call() -> Result<(), Violation> {
        play(Siege { junk_bytes: 200_000, radio_bytes_per_s: 1_000, ..SLOW })
    }

    #[test]
    fn a_full_roster_takes_a_restatement_that_had_seen_a_larger_flood() -> Result<(), Violation> {
        play(Siege { floods_gateway: true, junk_bytes: 6_000_000, ..FAST })
    }
}
