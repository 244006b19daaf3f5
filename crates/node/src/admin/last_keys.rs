//! The proof that laptops which leave are not the last that can open some data, whether or not that has arrived.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::MachineId;
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};

use super::unread::RUNS_AT_ONCE;
use super::{Admin, AdminError, names_of};

/// Archives pass on what they have heard of gateways every two seconds.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How many gateways a refusal names.
const NAMED: usize = 12;

/// Laptops that may be the last that can open some data.
#[derive(Default)]
pub(super) struct LastToOpen {
    pub laptops: Vec<String>,
    /// The gateways where that data may still wait.
    gateways: Vec<String>,
}

impl LastToOpen {
    pub fn check_is_none(&self) -> Result<(), AdminError> {
        let laptops = self.laptops.join(" and ");
        let more = self.gateways.len().saturating_sub(NAMED);
        let mut gateways = self.gateways[..self.gateways.len() - more].join(", ");
        if more > 0 {
            gateways += &format!(" and {more} more");
        }
        match (laptops.is_empty(), gateways.is_empty()) {
            (true, _) => Ok(()),
            (false, true) => Err(AdminError::LastToOpen(laptops)),
            (false, false) => Err(AdminError::LastToOpenBacklog { laptops, gateways }),
        }
    }
}

impl Admin {
    /// The analysts among these, unless it is shown in time that the others can open all that they can.
    pub(super) async fn last_to_open(
        &self,
        roster: &Roster,
        leaving: &[MachineId],
        timeout: Duration,
    ) -> LastToOpen {
        let (analysts, staying): (Vec<_>, Vec<_>) =
            roster.analysts().map(|it| it.id).partition(|it| leaving.contains(it));
        if analysts.is_empty() {
            return LastToOpen::default();
        }
        // The backlogs first, so that one which arrives meanwhile is on the archives' lists.
        let deadline = Instant::now() + timeout;
        let gateways = self.may_hold_stranded_seals(roster, leaving, &staying, deadline).await;
        let patience = deadline.saturating_duration_since(Instant::now());
        match self.reader.if_laptop() {
            Ok(Some(reader))
                if gateways.is_empty() && reader.opens_all_without(&analysts, patience).await =>
            {
                LastToOpen::default()
            }
            _ => LastToOpen { laptops: names_of(roster, analysts), gateways: names_of(roster, gateways) },
        }
    }

    /// The gateways that may have sealed to none of those `staying`, and are not known to have stopped that and sent it all.
    /// A laptop that stays is named in its own seals.
    async fn may_hold_stranded_seals(
        &self,
        roster: &Roster,
        leaving: &[MachineId],
        staying: &[MachineId],
        deadline: Instant,
    ) -> Vec<MachineId> {
        let Some(seals) = roster.stranded_seals(staying) else { return Vec::new() };
        let gateways = roster.members().filter(|it| it.role == Role::Gateway).map(|it| it.id);
        let mut gateways =
            Vec::from_iter(gateways.filter(|&it| !leaving.contains(&it) && !seals.were_over_before(it)));
        let mut asked = BTreeMap::new();
        loop {
            gateways.retain(|&gateway| {
                !self.driver.with_engine(|engine, now| {
                    engine.is_closed(gateway)
                        || engine.heads_shown_by(gateway, now).iter().any(|heads| seals.are_over_at(heads))
                            && engine.unsent_of(gateway, std::iter::empty(), now) == 0
                })
            });
            // The archives are asked again only when their answer could differ.
            let (in_reach, mut proofs) = (self.archives.in_reach().len(), Vec::new());
            for &gateway in &gateways {
                let logs = self.logs_of(gateway);
                let question = (logs.clone(), in_reach);
                if asked.insert(gateway, question.clone()) != Some(question) {
                    proofs.push(self.if_past_stranded_seals(gateway, logs, &seals));
                }
            }
            let proofs = stream::iter(proofs).buffer_unordered(RUNS_AT_ONCE);
            let proved: Vec<_> = proofs.take_until(sleep_until(deadline)).collect().await;
            gateways.retain(|&it| !proved.contains(&Some(it)));
            if gateways.is_empty() || Instant::now() + LOOK_EVERY > deadline {
                return gateways;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
