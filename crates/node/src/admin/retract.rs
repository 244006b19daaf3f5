//! Hiding wrong objects from reads by name, and undoing that. No byte is ever deleted.

use std::collections::BTreeSet;

use blindmesh_seal::ObjectId;

use super::{AdminError, find_all};
use crate::threads::blocking;
use crate::{Demand, Node, Result, Target, Warn};

impl Node {
    /// Retracts objects: each by its id, or by a name, which means its latest version. The version
    /// before it is then what that name reads. Of a file that grows, all parts go, even those still to come.
    /// The admin is told if that may not be the version that it means.
    pub async fn retract(&self, targets: &[String], admin: &mut impl Warn) -> Result<Vec<ObjectId>> {
        let mut roster = self.roster_as_admin()?;
        let mut objects = Vec::new();
        for target in targets {
            // A warning gives the id, which may be that of a whole file, and so opens nothing.
            if let Some(id) = target.parse().ok().filter(|id| roster.is_undecided(id)) {
                objects.push(id);
                continue;
            }
            let file = self
                .reader()?
                .demanding(Demand::AtHand)
                .open(&Target::from(target.as_str()))
                .await?
                .tell(admin);
            objects.push(file.stat().file.unwrap_or(file.stat().id));
        }
        let node = self.clone();
        blocking(move || {
            roster.retract(&node.0.signer, &objects)?;
            node.enact(&roster).map(|()| objects)
        })
        .await
    }

    /// Undoes retractions: of an id, or of every version of a name. Those that have lapsed count too.
    pub async fn restore(&self, targets: &[String]) -> Result<Vec<ObjectId>> {
        let mut roster = self.roster_as_admin()?;
        let mut objects = Vec::new();
        for target in targets {
            let mut found = match target.parse() {
                Ok(id) => vec![id],
                Err(_) => self.ids_under(target).await?,
            };
            found.retain(|object| roster.is_retracted(object) || roster.is_undecided(object));
            if found.is_empty() {
                return Err(AdminError::NotRetracted(target.clone()).into());
            }
            objects.append(&mut found);
        }
        let node = self.clone();
        blocking(move || {
            roster.restore(&node.0.signer, &objects)?;
            node.enact(&roster).map(|()| objects)
        })
        .await
    }

    /// Decides against all the lapsed retractions and restorations of a former admin. No read changes, but for its warning.
    pub async fn dismiss(&self, former_admin: &str) -> Result<Vec<ObjectId>> {
        let mut roster = self.roster_as_admin()?;
        let machine = find_all(&roster, &[former_admin.to_owned()])?[0];
        let node = self.clone();
        blocking(move || {
            let objects = roster.undecided_by(|author| author == machine);
            roster.confirm(&node.0.signer, &objects)?;
            node.enact(&roster).map(|()| objects)
        })
        .await
    }

    /// Every id by which something with this name can have been retracted.
    async fn ids_under(&self, name: &str) -> Result<Vec<ObjectId>> {
        let (mut listing, mut versions) = (self.reader()?.objects(name), BTreeSet::new());
        while let Some(page) = listing.next_page().await? {
            versions.extend(
                page.iter().filter(|object| object.name.as_deref() == Some(name)).map(|object| object.id),
            );
        }
        versions.extend(
            self.reader()?
                .versions(name)
                .await?
                .despite_doubts()
                .iter()
                .filter_map(|version| version.stat.file),
        );
        Ok(versions.into_iter().collect())
    }
}
