//! Hearing from every archive in turn, so that no set of them can keep a gateway from a removal.
//!
//! A gateway talks to one archive, which chooses whose answers it passes on. A thief with an admin's key can
//! admit any number of archives that the gateway prefers, and that answer for each other. So at each sync the
//! gateway itself names some *witnesses*. It wants a signed answer from each, and dials those whose answer
//! does not come. Every archive is a witness once in [`TURNS`] syncs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};

use crate::Now;
use crate::cx::Cx;
use crate::limits::{SILENCE, TURNS};
use crate::news::News;

/// An archive that is out may have been put out by the thief. It costs a dial each time, so its turn is seldom.
const TURNS_IF_OUT: u32 = 4 * TURNS;
/// How long a gateway that is uploading leaves it to its archive. A dial would compete with the upload.
const HEARSAY_WAIT: Duration = Duration::from_secs(30);
/// How long a witness may go on handing over records.
const LONGEST_STAY: Duration = Duration::from_secs(120);
const DIALS_AT_ONCE: usize = 16;
const ROTA_FILE: &str = "witnesses";

#[derive(Default)]
pub(super) struct Witnesses {
    rota: Rota,
    /// A sync has been asked for, and its round has yet to begin.
    is_due: bool,
    /// When the next sync is due unasked.
    next_due: Now,
    round: Option<Round>,
}

/// Whose turn it is. An archive keeps the slot that it first gets, so no later record can make it miss a turn.
#[derive(Default, Encode, Decode)]
struct Rota {
    #[n(0)]
    turn: u32,
    #[n(1)]
    slots: BTreeMap<MachineId, u32>,
}

/// One sync's witnesses.
struct Round {
    began_at: Now,
    hearsay: Hearsay,
    unheard: BTreeSet<MachineId>,
    /// Those that we have dialled ourselves, and when.
    dialled: BTreeMap<MachineId, Now>,
}

/// How far our archive has come with passing on their answers.
#[derive(PartialEq, Eq)]
enum Hearsay {
    Unasked,
    Awaited,
    Over,
}

impl Witnesses {
    pub fn start(&mut self, cx: &mut Cx) {
        self.rota = cx.load_state(ROTA_FILE);
        if self.rota.slots.is_empty() {
            self.rota.turn = cx.random_below(TURNS_IF_OUT.into()) as u32;
        }
    }

    pub fn on_sync(&mut self) {
        self.is_due |= self.round.is_none();
    }

    /// Whether a round should begin with the next visit.
    pub fn is_due(&self, cx: &mut Cx) -> bool {
        cx.role == Role::Gateway && self.round.is_none() && (self.is_due || cx.is_due(self.next_due))
    }

    pub fn is_done(&self) -> bool {
        self.round.is_none() && !self.is_due
    }

    /// The members whose answers the next visit should ask for, if any.
    pub fn take_unasked(&mut self, cx: &mut Cx) -> Option<Vec<MachineId>> {
        if self.is_due(cx) {
            self.begin(cx);
        }
        let round = self.round.as_mut().filter(|round| round.hearsay == Hearsay::Unasked)?;
        round.hearsay = Hearsay::Awaited;
        Some(round.unheard.iter().copied().filter(|&id| cx.roster.member(id).is_some()).collect())
    }

    /// What the last archive was asked may never have reached it.
    pub fn on_new_session(&mut self) {
        if let Some(round) = &mut self.round {
            round.hearsay = Hearsay::Unasked;
        }
    }

    fn begin(&mut self, cx: &mut Cx) {
        (self.is_due, self.next_due) = (false, cx.now + cx.config.sync_interval);
        self.rota.enrol(cx.roster);
        let mut unheard: BTreeSet<_> = self.rota.on_duty(cx.roster).collect();
        // A gateway that returns to one image at each boot never leaves its first turn.
        let members: Vec<_> = cx.roster.archives().filter(|archive| archive.address.is_some()).collect();
        unheard.extend(members.get(cx.random_below(members.len() as u64) as usize).map(|archive| archive.id));
        let hearsay = Hearsay::Unasked;
        self.round = Some(Round { began_at: cx.now, hearsay, unheard, dialled: BTreeMap::new() });
    }

    /// We have the records behind the heads that this archive has just signed, or declared to us.
    pub fn on_heard(&mut self, archive: MachineId) {
        if let Some(round) = &mut self.round {
            round.unheard.remove(&archive);
        }
    }

    pub fn on_hearsay_over(&mut self) {
        if let Some(round) = &mut self.round {
            round.hearsay = Hearsay::Over;
        }
    }

    pub fn has_dialled(&self, archive: MachineId) -> bool {
        self.round.as_ref().is_some_and(|round| round.dialled.contains_key(&archive))
    }

    /// A dial to this archive has failed, or its connection has ended. It has had its turn.
    pub fn on_lost(&mut self, archive: MachineId) {
        if let Some(round) = &mut self.round {
            round.dialled.remove(&archive);
        }
    }

    /// `home` is the archive of the session, and `rtt` its round trip.
    pub fn tick(&mut self, cx: &mut Cx, home: MachineId, rtt: Duration, is_uploading: bool) {
        let Some(round) = &mut self.round else { return };
        // Its own session hears from it, perhaps since before this round began.
        round.unheard.remove(&home);
        round.end_finished_visits(cx, home, rtt);
        if round.hearsay == Hearsay::Over && !is_uploading || cx.is_due(round.began_at + HEARSAY_WAIT) {
            while round.dialled.len() < DIALS_AT_ONCE
                && let Some(witness) = round.unheard.pop_first()
            {
                tracing::debug!(%witness, "dialling a witness");
                round.dialled.insert(witness, cx.now);
                cx.tell(News::Dial(witness));
            }
        }
        if round.unheard.is_empty() && round.dialled.is_empty() {
            self.round = None;
            self.rota.turn = (self.rota.turn + 1) % TURNS_IF_OUT;
            cx.save_state(ROTA_FILE, &self.rota);
        }
    }
}

impl Round {
    /// Records pass on any connection, so a visit is over once we have all that the witness declares.
    fn end_finished_visits(&mut self, cx: &mut Cx, home: MachineId, rtt: Duration) {
        self.dialled.retain(|&witness, &mut dialled_at| {
            let open = cx.conns.of_peer(witness).next();
            let declared = open.and_then(|(_, open)| open.their_heads.as_ref());
            let heard_at = open.map_or(dialled_at, |(_, open)| open.heard_at);
            let is_over = witness == home
                || declared.is_some_and(|heads| cx.roster.has_caught_up_with(heads))
                || cx.is_due((heard_at + SILENCE + 6 * rtt).min(dialled_at + LONGEST_STAY));
            match open {
                _ if !is_over || witness == home => {}
                Some((conn, _)) => cx.close(conn, true),
                None => cx.tell(News::CancelDial(witness)),
            }
            !is_over
        });
    }
}

impl Rota {
    /// Gives each archive that can be dialled, and has no slot, the next one.
    fn enrol(&mut self, roster: &Roster) {
        for archive in roster.machines().filter(|it| it.role == Role::Archive && it.address.is_some()) {
            let next = self.slots.len() as u32;
            self.slots.entry(archive.id).or_insert(next);
        }
    }

    fn on_duty<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = MachineId> + 'a {
        let is_on_duty = move |&(&id, &slot): &(&MachineId, &u32)| {
            let turns = if roster.member(id).is_some() { TURNS } else { TURNS_IF_OUT };
            slot % turns == self.turn % turns
        };
        self.slots.iter().filter(is_on_duty).map(|(&id, _)| id)
    }
}
