//! What a plan says of all that the admins who leave have signed.

use std::collections::BTreeSet;

use blindmesh_roster::{Deeds, Invitation, Roster, TrustChange};
use blindmesh_seal::ObjectId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::unread::OPTIONAL_WAIT;
use super::{Admin, Tally, names_of};
use crate::{MachineName, Result, StationName};

/// Names are looked up for this many objects of a list. A thief can retract a hundred thousand.
const MAX_OBJECTS_NAMED: usize = 20;

/// [`Deeds`], for the operator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeedsOutline {
    /// Whether the operator has asked to keep those that would end.
    pub are_kept: bool,
    /// The objects that only they hide.
    pub retracted: Vec<NamedObject>,
    /// The objects that others hid, and only they show.
    pub restored: Vec<NamedObject>,
    /// The machines of which they trust more or less than the other admins do.
    pub trust: Vec<Retrusted>,
    /// The producers whose allowances they set, with the bytes a month. No name stands for all the rest.
    pub allowances: Vec<(Option<String>, u64)>,
    /// The machines that they gave a contested name to.
    pub settled: Vec<String>,
    /// The gateways that lost a station by their settlements.
    #[serde(default)]
    pub parted: Vec<String>,
    /// The removed gateways whose names and stations they chose.
    #[serde(default)]
    pub chosen: Vec<String>,
    /// The guests that read by their invitations.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub invitations: Vec<(String, Invitation)>,
    /// The machines that they removed, and that stay out, with what will be trusted of each.
    pub removed: Vec<Tally>,
    /// The members that they made admins, or gave another address or site, and that stay so.
    pub altered: Vec<String>,
    /// The gateways that they put in others' places, each with the station that it writes under.
    pub replacements: Vec<(MachineName, StationName)>,
    /// What other admins had decided, and they have ended by removing those. Its `removed` are the machines that became void.
    #[serde(default)]
    pub ended: Option<Box<DeedsOutline>>,
}

/// An object, or a whole growing file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamedObject {
    /// What `retract` takes.
    pub id: ObjectId,
    /// Its full name, if that was found.
    pub name: Option<String>,
}

/// What is trusted of one machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retrusted {
    /// If their deeds are kept.
    pub with: Tally,
    /// If they are not.
    pub without: Tally,
}

impl Admin {
    /// `ended` is what [`Roster::deeds_ended_by`] gives.
    pub(super) async fn outline_deeds(
        &self,
        roster: &Roster,
        (own, ended): (&Deeds, &Deeds),
        are_kept: bool,
    ) -> Result<DeedsOutline> {
        let mut outline = self.outline(roster, own, are_kept).await?;
        if *ended != Deeds::default() {
            outline.ended = Some(Box::new(self.outline(roster, ended, false).await?));
        }
        Ok(outline)
    }

    async fn outline(&self, roster: &Roster, deeds: &Deeds, are_kept: bool) -> Result<DeedsOutline> {
        let Deeds {
            retracted,
            restored,
            unchanged: _,
            trust,
            allowances,
            settled,
            parted,
            chosen,
            invitations,
            removed,
            altered,
            replacements,
        } = deeds;
        let name = |machine| roster.name_of(machine).to_string();
        let mut outline = DeedsOutline {
            are_kept,
            retracted: self.name_objects(retracted).await?,
            restored: self.name_objects(restored).await?,
            trust: Vec::new(),
            allowances: allowances.iter().map(|(producer, &bytes)| (producer.map(name), bytes)).collect(),
            settled: names_of(roster, settled.iter().copied()),
            parted: names_of(roster, parted.iter().copied()),
            chosen: names_of(roster, chosen.keys().copied()),
            invitations: invitations.iter().map(|(&guest, it)| (name(guest), it.clone())).collect(),
            removed: Vec::new(),
            altered: names_of(roster, altered.iter().copied()),
            replacements: replacements
                .iter()
                .map(|&it| (roster.name_of(it), roster.station_of(it).name))
                .collect(),
            ended: None,
        };
        for (&machine, TrustChange { with, without, .. }) in trust {
            let (with, without) = (self.count(machine, with), self.count(machine, without));
            outline.trust.push(Retrusted { with, without });
        }
        for &machine in removed {
            let tips = match trust.get(&machine) {
                Some(change) if are_kept => change.with.clone(),
                Some(change) => change.without.clone(),
                None => roster.trusted(machine).unwrap_or_default(),
            };
            outline.removed.push(self.count(machine, &tips));
        }
        Ok(outline)
    }

    async fn name_objects(&self, ids: &[ObjectId]) -> Result<Vec<NamedObject>> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let (reader, wanted) =
            (self.reader.get()?, BTreeSet::from_iter(ids.iter().copied().take(MAX_OBJECTS_NAMED)));
        let mut names = reader.names_of(wanted.clone()).await?;
        if names.len() < wanted.len()
            && !self.archives.in_reach().is_empty()
            && self.driver.with_engine(|engine, _| engine.is_lazy())
        {
            // An id does not say whose station it is in.
            _ = timeout(OPTIONAL_WAIT, reader.list_every_batch()).await;
            names = reader.names_of(wanted).await?;
        }
        Ok(ids.iter().map(|&id| NamedObject { id, name: names.remove(&id) }).collect())
    }
}
