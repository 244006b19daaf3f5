//! Rule 5: there is always a usable generation, and every analyst has every generation.

use std::collections::BTreeSet;

use blindmesh_roster::Roster;
use blindmesh_seal::{GenerationId, MachineId, Note, OsEntropy, Signer, Subject};
use blindmesh_sync::limits::ENVELOPE_BYTES;
use blindmesh_sync::{Fault, is_granted_to_an_analyst, room_for_grants};
use blindmesh_unseal::OpeningKey;

use super::KeyDuties;
use super::{TURN, Turn};

/// An envelope takes less, unless it names many heads.
const GRANT_BYTES: usize = 2 << 10;

/// An envelope that should exist.
struct Grant {
    generation: GenerationId,
    secret: OpeningKey,
    recipient: MachineId,
}

/// Seals a generation's secret to an analyst, or to the recovery key. Nothing else makes an envelope.
///
/// `None` unless the roster has both that generation and that member. A roster with the generation has its whole past,
/// so however old the caller's is, it cannot grant a generation to a machine that was removed before it.
pub fn envelope_for(
    recipient: MachineId,
    (generation, secret): (GenerationId, &OpeningKey),
    roster: &Roster,
    signer: &Signer,
) -> Option<Note> {
    roster.generation_key(generation)?;
    let key = if recipient == roster.recovery_id() {
        roster.recovery_key()
    } else {
        roster.member(recipient)?.sealing_key.as_ref()?
    };
    Some(secret.seal_envelope(signer, roster.heads(), generation, (recipient, key), &mut OsEntropy))
}

/// Any record would join the heads of a flood, which peers send each other again until one does.
fn wants_generation(roster: &Roster) -> bool {
    roster.current_generation().is_none() || roster.has_unnamed_heads()
}

impl KeyDuties {
    fn must_mint(&self, roster: &Roster) -> bool {
        wants_generation(roster) && roster.is_admin(self.signer.id()) && !roster.is_full()
    }

    /// The current generation, if its envelopes were lost on their way and this laptop can make another.
    fn generation_to_supersede(&self, roster: &Roster) -> Option<GenerationId> {
        let current = roster.current_generation().filter(|&it| self.keyring.key(it).is_none())?;
        let can_tell = roster.is_admin(self.signer.id()) && !roster.is_full() && self.store.is_in_step();
        let is_lost = can_tell && !is_granted_to_an_analyst(roster, &self.store.envelopes().ok()?, current);
        is_lost.then_some(current)
    }

    /// Even the first admin waits a turn, because a heal brings its removals one side at a time.
    pub(super) async fn mint_when_needed(&self) {
        let (mut turn, mut tried) = (Turn::default(), None);
        loop {
            let roster = self.next_poll().await;
            // Each is tried once, since a thief can make one that no draw outdoes.
            let lost = self.generation_to_supersede(&roster).filter(|&it| Some(it) != tried);
            if turn.has_come(self.must_mint(&roster) || lost.is_some(), TURN + self.wait(&roster)) {
                (turn, tried) = (Turn::default(), lost.or(tried));
                if lost.is_some() { self.store.supersede().await } else { self.store.mint().await }
            }
            // A generation in the roster is not enough: a failed mint may have left one whose envelopes are not stored.
            let has_key = roster.current_generation().and_then(|current| self.keyring.key(current)).is_some();
            if has_key && !wants_generation(&roster) {
                self.store.alerts().clear_about(Fault::KeysStuck, "minting");
            }
        }
    }

    /// Even the first analyst waits a turn, because the envelopes that it misses may be on their way.
    pub(super) async fn grant_when_needed(&self) {
        let (mut turn, mut seen, mut grants) = (Turn::default(), None, Vec::new());
        loop {
            let roster = self.next_poll().await;
            let state = Some((roster.digest(), self.store.envelopes_digest()));
            if seen != state {
                (seen, grants) = (state, self.missing_grants(&roster));
            }
            if turn.has_come(!grants.is_empty(), TURN + self.wait(&roster)) {
                (turn, seen) = (Turn::default(), None);
                self.grant(&grants);
            }
            if grants.is_empty() {
                self.store.alerts().clear_about(Fault::KeysStuck, "granting");
            }
        }
    }

    /// For a laptop that runs only to sync, and so is gone before its turn comes. Returns whether there is anything new to send.
    pub async fn mint_and_grant_now(&self) -> bool {
        // A flood is for an admin to answer, with a removal that mints.
        let roster = self.store.roster();
        let must_mint = self.store.has_quorum() && self.must_mint(&roster) && !roster.has_unnamed_heads();
        let is_lost = self.store.has_quorum() && self.generation_to_supersede(&roster).is_some();
        if must_mint {
            self.store.mint().await;
        } else if is_lost {
            self.store.supersede().await;
        }
        let grants = self.missing_grants(&self.store.roster());
        !grants.is_empty() && self.grant(&grants)
            || must_mint
            || self.store.roster().digest() != roster.digest()
    }

    /// An envelope from a machine that is out counts for nothing: only its recipient can tell if it is garbage.
    fn missing_grants(&self, roster: &Roster) -> Vec<Grant> {
        self.keyring.refresh();
        // If they cannot be read, all are granted again, which does no harm.
        let envelopes = self.store.envelopes().unwrap_or_default();
        let is_trusted =
            |note: &&Note| roster.member(note.author()).is_some() || note.author() == roster.recovery_id();
        let granted: BTreeSet<_> =
            envelopes.iter().filter(is_trusted).map(|note| (note.generation(), note.subject())).collect();
        let (mut grants, mut rooms) = (Vec::new(), room_for_grants(roster, &envelopes));
        // In the order in which they came, so that a thief's thousands come after those from before the theft.
        for (generation, _) in roster.generations() {
            let Some(secret) = self.keyring.key(generation) else { continue };
            // Those must leave room for the mesh's future.
            let is_minter_out = roster.record(&generation).is_some_and(|it| {
                roster.member(it.author()).is_none() && it.author() != roster.recovery_id()
            });
            let kept_free = if is_minter_out { ENVELOPE_BYTES / 2 } else { 0 };
            let room = &mut rooms[usize::from(!roster.is_closed_to_those_out(generation))];
            for recipient in roster.analysts().map(|analyst| analyst.id).chain([roster.recovery_id()]) {
                let fits =
                    *room >= kept_free + GRANT_BYTES || roster.current_generation() == Some(generation);
                if fits && !granted.contains(&(generation, Subject::Envelope { recipient })) {
                    *room = room.saturating_sub(GRANT_BYTES);
                    grants.push(Grant { generation, secret: secret.clone(), recipient });
                }
            }
        }
        grants
    }

    fn grant(&self, grants: &[Grant]) -> bool {
        let roster = self.store.roster();
        let seal =
            |it: &Grant| envelope_for(it.recipient, (it.generation, &it.secret), &roster, &self.signer);
        let envelopes: Vec<_> = grants.iter().filter_map(seal).collect();
        let added = self.store.add_envelopes(&envelopes);
        let is_stored = self.store.alerts().track_about(Fault::KeysStuck, "granting", added).is_some();
        if is_stored {
            tracing::info!(envelopes = envelopes.len(), "granted generations to those who lacked them");
        }
        is_stored
    }
}
