//! Hiding wrong objects from reads by name, and undoing that. No byte is ever deleted.

use std::collections::BTreeSet;

use blindmesh_seal::ObjectId;

use super::{Admin, AdminError};
use crate::{Demand, Result, Target, Warn};

impl Admin {
    /// Retracts objects: each by its id, or by a name, which means its latest version. The version
    /// before it is then what that name reads. Of a file that grows, all parts go, even those still to come.
    /// The admin is told if that may not be the version that it means.
    pub async fn retract(&self, targets: &[String], admin: &mut impl Warn) -> Result<Vec<ObjectId>> {
        let roster = self.authority.roster()?;
        let mut objects = Vec::new();
        for target in targets {
            // A warning gives the id, which may be that of a whole file, and so opens nothing.
            if let Some(id) = target.parse().ok().filter(|id| roster.is_undecided(id)) {
                objects.push(id);
                continue;
            }
            let reader = self.reader.get()?.demanding(Demand::AtHand);
            let file = reader.open(&Target::from(target.as_str())).await?.tell(admin);
            objects.push(file.stat().file.unwrap_or(file.stat().id));
        }
        self.sign(roster, |roster, signer| roster.retract(signer, &objects)).await?;
        Ok(objects)
    }

    /// Undoes retractions: of an id, or of every version of a name. Those that have lapsed count too.
    pub async fn restore(&self, targets: &[String]) -> Result<Vec<ObjectId>> {
        let roster = self.authority.roster()?;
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
        self.sign(roster, |roster, signer| roster.restore(signer, &objects)).await?;
        Ok(objects)
    }

    /// Decides against all the lapsed retractions and restorations of a former admin. No read changes, but for its warning.
    pub async fn dismiss(&self, former_admin: &str) -> Result<Vec<ObjectId>> {
        let roster = self.authority.roster()?;
        let machine = roster.identify(former_admin)?;
        let objects = roster.undecided_by(|author| author == machine);
        self.sign(roster, |roster, signer| roster.confirm(signer, &objects)).await?;
        Ok(objects)
    }

    /// Every id by which something with this name can have been retracted.
    async fn ids_under(&self, name: &str) -> Result<Vec<ObjectId>> {
        let (mut listing, mut versions) = (self.reader.get()?.objects(name), BTreeSet::new());
        while let Some(page) = listing.next_page().await? {
            versions.extend(
                page.iter().filter(|object| object.name.as_deref() == Some(name)).map(|object| object.id),
            );
        }
        let files = self.reader.get()?.versions(name).await?.despite_doubts();
        versions.extend(files.iter().filter_map(|version| version.stat.file));
        Ok(versions.into_iter().collect())
    }
}
