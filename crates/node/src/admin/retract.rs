//! Hiding wrong objects from reads by name, and undoing that. No byte is ever deleted.

use blindmesh_seal::ObjectId;

use super::AdminError;
use crate::threads::blocking;
use crate::{Node, Result, Target};

impl Node {
    /// Retracts objects: each by its id, or by a name, which means its latest version. The version
    /// before it is then what that name reads.
    pub async fn retract(&self, targets: &[String]) -> Result<Vec<ObjectId>> {
        let mut roster = self.roster_as_admin()?;
        let mut objects = Vec::new();
        for target in targets {
            objects
                .push(self.reader()?.at_hand_if(true).open(&Target::from(target.as_str())).await?.stat().id);
        }
        let node = self.clone();
        blocking(move || {
            roster.retract(&node.0.signer, &objects)?;
            node.enact(&roster).map(|()| objects)
        })
        .await
    }

    /// Undoes retractions: of an id, or of every version of a name.
    pub async fn restore(&self, targets: &[String]) -> Result<Vec<ObjectId>> {
        let mut roster = self.roster_as_admin()?;
        let mut objects = Vec::new();
        for target in targets {
            let mut found = match Target::from(target.as_str()) {
                Target::Id(id) => vec![id],
                Target::Name(name) => self.versions_of(&name).await?,
            };
            found.retain(|object| roster.is_retracted(object));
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

    async fn versions_of(&self, name: &str) -> Result<Vec<ObjectId>> {
        let (mut listing, mut versions) = (self.reader()?.objects(name), Vec::new());
        while let Some(page) = listing.next_page().await? {
            versions.extend(
                page.iter().filter(|object| object.name.as_deref() == Some(name)).map(|object| object.id),
            );
        }
        Ok(versions)
    }
}
