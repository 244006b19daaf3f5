//! Keeping the engine's view of shares current, and the alerts about them.

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::alerts::list;
use crate::{Engine, Fault, Keep, Shares, Status};

/// The old archives fill first, and repairs then have fewer to go to. So the alert comes well before the mesh is full.
const FULL_PERCENT: u128 = 70;

impl Engine {
    /// Who keeps what, as this node sees it.
    pub fn shares(&self) -> &Shares {
        &self.shares
    }

    /// Whether this is an archive that is not meant to have everything.
    pub fn is_partial(&self) -> bool {
        self.shares.is_partial(self.me())
    }

    /// Whether this is a gateway that is set to keep others' objects, of which the one archive that it hears has only a share.
    pub(super) fn keeps_only_a_part(&self) -> bool {
        let are_shared =
            || self.roster.copies().is_some() && self.roster.archives().any(|it| it.offer.room.is_some());
        self.role == Role::Gateway && self.config.keep != Keep::Own && are_shared()
    }

    /// Lets a test skip the days that shares wait for.
    #[cfg(feature = "testing")]
    pub fn let_days_pass(&mut self, time: std::time::Duration) {
        self.follower.let_days_pass(cx!(self), time);
    }

    pub(super) fn survey_shares(&mut self) {
        if self.role == Role::Gateway {
            self.shares = Shares::of(&self.roster);
        } else if let Some(shares) = self.follower.survey_shares(cx!(self)) {
            self.shares = shares;
        }
    }

    pub(super) fn add_shares(&mut self, status: &mut Status) {
        let Some((shares, mut archives)) = self.follower.outlook_of_shares(cx!(self)) else {
            return;
        };
        status.shares = Some(shares);
        status.archives.iter_mut().for_each(|archive| archive.share = archives.remove(&archive.id));
    }

    /// The archives that are often off for the night, but for those that have been so for a day.
    pub(super) fn sleepers(&self) -> Vec<MachineId> {
        let overslept = self.follower.share().notices(self.follower.claims()).overslept;
        self.roster
            .archives()
            .filter(|it| it.offer.sleeps && !overslept.contains(&it.id))
            .map(|it| it.id)
            .collect()
    }

    pub(super) fn share_alerts(&mut self, status: &Status) -> [(Fault, Option<String>); 3] {
        let overclaimers = self.follower.share().overclaimers(cx!(self), self.follower.claims());
        [
            (Fault::SharesChanging, self.changes_to_shares()),
            (Fault::RoomLow, room_low(status)),
            (Fault::Overclaim, self.named(&overclaimers)),
        ]
        .map(|(fault, details)| (fault, details.map(|details| format!("{}: {details}", fault.cause()))))
    }

    fn changes_to_shares(&self) -> Option<String> {
        let notices = self.follower.share().notices(self.follower.claims());
        let asked = self.roster.copies().map_or("everything".to_owned(), |copies| format!("{copies} copies"));
        let changes = [
            notices
                .copies_change_in_days
                .map(|days| format!("within {days} days the archives will keep {asked}")),
            self.named(&notices.redeclared)
                .map(|names| format!("these have declared another room or site: {names}")),
            self.named(&notices.newcomers)
                .map(|names| format!("these are new, and will hold a large part: {names}")),
            notices
                .is_braked
                .then(|| "many archives were lost together, so repairs stop at four copies".to_owned()),
        ];
        let changes = Vec::from_iter(changes.into_iter().flatten());
        (!changes.is_empty()).then(|| changes.join("; "))
    }

    fn named(&self, archives: &[MachineId]) -> Option<String> {
        let mut names = Vec::from_iter(archives.iter().map(|&id| self.name_of(id)));
        names.sort_unstable();
        list(names.into_iter())
    }
}

/// One small archive that is full is no fault. The mesh's lack of room is.
fn room_low(status: &Status) -> Option<String> {
    let shares = status.shares.as_ref()?;
    let archives = || status.archives.iter().filter_map(|it| it.share.as_ref()).filter(|it| !it.draining);
    let copies = shares.copies.unwrap_or(crate::limits::COPIES).min(archives().count());
    let open = archives().filter(|it| !it.full).count();
    if open < copies {
        return Some(format!("only {open} archives take new data"));
    }
    let has_enough_without_room = archives().filter(|it| it.room_bytes.is_none()).count() >= copies;
    let percent = (100 * u128::from(shares.used_bytes)).checked_div(shares.room_bytes.into())?;
    (shares.copies.is_some() && !has_enough_without_room && percent >= FULL_PERCENT)
        .then(|| format!("{percent}% of it is used"))
}
