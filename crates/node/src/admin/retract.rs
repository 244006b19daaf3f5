//! Hiding wrong objects from reads by name, and undoing that. No byte is ever deleted.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_reader::{Doubt, Doubts, File, Flaw, Later, Placed, Stat};
use blindmesh_seal::{MachineId, ObjectId};

use super::{Admin, AdminError};
use crate::{Demand, ReadError, Result, Target, Warn};

/// A retraction that is yet to be signed.
pub struct Retraction {
    /// What may have the same bytes, and is not named.
    pub later: Later,
    /// The listed names that it hides too, since they are other disks' branches of a file that it names.
    pub branches: Vec<String>,
    objects: Vec<ObjectId>,
    named: Vec<(ObjectId, Option<(MachineId, u64)>)>,
    unplaced: Vec<ObjectId>,
}

impl Admin {
    /// Finds the objects to retract: each by its id, or by a name, which means its latest version. The version
    /// before it is then what that name reads. Of a file that grows, all parts go, even those still to come.
    /// A name is refused unless it is certain which version that is.
    pub async fn plan_retraction(&self, targets: &[String], admin: &mut impl Warn) -> Result<Retraction> {
        let roster = self.authority.roster()?;
        let (mut objects, mut named, mut unplaced) = (Vec::new(), Vec::new(), Vec::new());
        let mut by_station = BTreeMap::<_, Vec<_>>::new();
        let (mut by_name, mut more) = (BTreeMap::<_, BTreeSet<_>>::new(), Vec::new());
        let mut whole_files = Vec::new();
        for target in targets {
            // A warning gives the id, which may be that of a whole file, and so opens nothing.
            if let Some(id) = target.parse().ok().filter(|id| roster.is_undecided(id)) {
                objects.push(id);
                unplaced.push(id);
                continue;
            }
            let (reader, target) =
                (self.reader.get()?.demanding(Demand::AtHand), Target::from(target.as_str()));
            let file = if let Target::Name(name) = &target {
                let station = name.split('/').next().unwrap_or_default();
                by_station.entry(station.to_owned()).or_default().push(name.clone());
                self.open_for_certain(name, admin).await?
            } else {
                let file = reader.open(&target).await?.tell(admin);
                by_name.entry(file.stat().name.clone()).or_default().insert(file.stat().id);
                file
            };
            if file.is_branch() {
                return Err(AdminError::Branch(file.stat().name.clone()).into());
            }
            objects.push(file.stat().file.unwrap_or(file.stat().id));
            let positions = reader.positions_of(file.stat().id).await?;
            for id in self.ids_to_retract(&target, &file).await? {
                // A record has room for one place with each id.
                named.extend(positions.iter().map(|(&producer, &position)| (id, Some((producer, position)))));
                unplaced.extend(positions.is_empty().then_some(id));
                whole_files.extend((file.stat().file == Some(id)).then(|| file.clone()));
            }
        }
        for (station, names) in by_station {
            let starts = self.reader.get()?.demanding(Demand::AtHand).starts_at(&station).await?;
            more.extend(names.iter().filter_map(|name| starts.get(name)).flatten().copied());
        }
        for (name, ids) in by_name {
            let meant = self.reader.get()?.meant_by(&name, ids).await?;
            if let Some(id) = meant.hollow {
                return Err(AdminError::Hollow(id, name).into());
            }
            more.extend(meant.more);
        }
        let mut known = BTreeSet::from_iter(objects.iter().copied());
        for Placed { id, to_retract, place } in more.into_iter().filter(|it| known.insert(it.id)) {
            objects.push(id);
            named.push((to_retract, Some(place)));
        }
        let producers = named.iter().filter_map(|&(_, place)| Some(place?.0)).collect();
        let ids = named.iter().map(|&(id, _)| id).collect();
        let later = self.reader.get()?.demanding(Demand::AtHand).later_than(ids, producers).await?;
        let mut branches = Vec::new();
        for file in &whole_files {
            branches.extend(self.reader.get()?.demanding(Demand::AtHand).other_branches_of(file).await?);
        }
        Ok(Retraction { later, branches, objects, named, unplaced })
    }

    /// What a name reads as, on facts that leave no later version unknown, and none passed over.
    async fn open_for_certain(&self, name: &str, admin: &mut impl Warn) -> Result<File> {
        let (reader, mut doubts) = (self.reader.get()?.demanding(Demand::AtHand), Doubts::default());
        // A read alone may leave the station out of this laptop's own catalog.
        let known = reader.check(name).await?;
        let file = match reader.open(&Target::Name(name.to_owned())).await {
            Ok(file) => file.tell(&mut doubts),
            Err(error) => return insist_on(name, &known).and(Err(error.into())),
        };
        insist_on(name, &doubts)?;
        admin.warn_of(&doubts);
        Ok(file)
    }

    /// Signs it. It hides what is [later](Retraction::later) too only if it is `with_later`.
    pub async fn retract(&self, retraction: Retraction, with_later: bool) -> Result<Vec<ObjectId>> {
        let Retraction { later, mut objects, mut named, unplaced, .. } = retraction;
        for Placed { id, to_retract, place } in later.into_values().flatten().filter(|_| with_later) {
            objects.push(id);
            named.push((to_retract, Some(place)));
        }
        self.sign(self.authority.roster()?, |roster, signer| {
            roster.retract(signer, &unplaced)?;
            roster.retract_at(signer, &named)
        })
        .await?;
        Ok(objects)
    }

    /// An object's own id hides it wherever it is listed, and a thief can list another station's ciphertext. So that id is
    /// named only if the bytes open as this producer's.
    async fn ids_to_retract(&self, target: &Target, file: &File) -> Result<Vec<ObjectId>> {
        let Stat { id, name, file: None, .. } = file.stat() else {
            return Ok(Vec::from_iter(file.stat().file));
        };
        let listers = self.reader.get()?.listers_of(*id, name).await?;
        let is_alone = listers.len() <= 1;
        if !is_alone && matches!(target, Target::Id(_)) {
            return Err(AdminError::SharedId(*id).into());
        }
        if is_alone && self.reader.get()?.demanding(Demand::AtHand).opens_as_listed(*id).await {
            return Ok(vec![*id]);
        }
        Ok(listers
            .into_iter()
            .filter(|&(_, is_meant)| is_meant || is_alone)
            .map(|(by, _)| id.as_listed_by(by))
            .collect())
    }

    /// Undoes retractions: of an id, or of every version of a name. Those that have lapsed count too.
    pub async fn restore(&self, targets: &[String]) -> Result<Vec<ObjectId>> {
        let roster = self.authority.roster()?;
        let (mut objects, mut named) = (Vec::new(), Vec::new());
        for target in targets {
            let mut found = match target.parse() {
                Ok(id) => [id].into_iter().chain(self.retracted_with(id).await).collect(),
                Err(_) => self.ids_under(target).await?,
            };
            found.retain(|&id| {
                let (before, listings) = (named.len(), roster.machines().map(|it| id.as_listed_by(it.id)));
                let ids = listings.chain([id]);
                named.extend(ids.filter(|id| roster.is_retracted(id) || roster.is_undecided(id)));
                named.len() > before
            });
            if found.is_empty() {
                return Err(AdminError::NotRetracted(target.clone()).into());
            }
            objects.append(&mut found);
        }
        self.sign(roster, |roster, signer| roster.restore(signer, &named)).await?;
        Ok(objects)
    }

    /// What else a retraction of this id names. A whole file's id opens nothing, and stands for no more.
    async fn retracted_with(&self, id: ObjectId) -> Vec<ObjectId> {
        let meant = async {
            let reader = self.reader.get().ok()?.demanding(Demand::AtHand);
            let file = reader.open(&Target::Id(id)).await.ok()?.despite_doubts();
            reader.meant_by(&file.stat().name, [id].into()).await.ok()
        };
        meant.await.unwrap_or_default().more.iter().map(|it| it.id).collect()
    }

    /// Ends the warnings that name these versions or joins, or with `undo` brings them back. Nothing is hidden.
    pub async fn settle(&self, versions: &[ObjectId], undo: bool) -> Result<()> {
        let (roster, reader) = (self.authority.roster()?, self.reader.get()?.demanding(Demand::AtHand));
        let mut named = Vec::new();
        for &id in versions {
            let (own, of_join) = (id.as_settled(), id.as_join().as_settled());
            if roster.machines().any(|it| ObjectId::of_bare_merges(it.id) == id) {
                named.push(own);
                continue;
            }
            let name = match reader.open(&Target::Id(id)).await {
                Ok(file) => file.despite_doubts().stat().name.clone(),
                Err(error) => {
                    // It is a join's, or else mistyped, and would settle nothing.
                    drop(reader.open(&Target::Id(id.as_join())).await.map_err(|_| error)?);
                    named.push(own);
                    continue;
                }
            };
            // While a name reads as this version, only its join can be meant, and not a loss that is still to come.
            let (was_settled, mut doubts) = (roster.is_retracted(&of_join), Doubts::default());
            let latest = reader.open(&Target::Name(name)).await.map(|it| it.tell(&mut doubts).stat().id);
            let is_joined =
                was_settled || doubts.iter().any(|it| matches!(it, Doubt::Flaw(_, Flaw::Joined(..))));
            if undo {
                named.extend([own].into_iter().chain(was_settled.then_some(of_join)));
            } else {
                named.push(if is_joined && latest.is_ok_and(|it| it == id) { of_join } else { own });
            }
        }
        self.sign(roster, |roster, signer| {
            if undo { roster.restore(signer, &named) } else { roster.retract_at(signer, &placeless(&named)) }
        })
        .await?;
        Ok(())
    }

    /// Accepts these losses for the whole mesh. Reads then only say that they are lost.
    pub async fn write_off(&self, losses: &[blindmesh_reader::Loss]) -> Result<()> {
        let roster = self.authority.roster()?;
        let mut named = Vec::from_iter(losses.iter().flat_map(|loss| loss.ids.iter().copied()));
        // This is how a gateway learns that it may no longer rest deltas on what it has sent.
        let producers =
            BTreeSet::from_iter(losses.iter().filter(|it| it.may_have_objects()).map(|it| it.producer));
        named.extend(producers.into_iter().map(|it| ObjectId::of_write_offs(it, roster.write_offs_of(it))));
        self.sign(roster, |roster, signer| roster.retract_at(signer, &placeless(&named))).await?;
        Ok(())
    }

    /// Tells these gateways to rest no more deltas on what they have sent, since the bytes of some of it may be gone.
    pub async fn ask_for_whole_files(&self, gateways: &[blindmesh_seal::MachineId]) -> Result<()> {
        let roster = self.authority.roster()?;
        let named =
            Vec::from_iter(gateways.iter().map(|&it| ObjectId::of_write_offs(it, roster.write_offs_of(it))));
        self.sign(roster, |roster, signer| roster.retract_at(signer, &placeless(&named))).await?;
        Ok(())
    }

    /// Decides against all the lapsed retractions, restorations and cut-offs of a former admin. No read changes, but for its warning.
    pub async fn dismiss(&self, former_admin: &str) -> Result<Vec<ObjectId>> {
        let roster = self.authority.roster()?;
        let machine = roster.identify(former_admin)?;
        let objects = roster.undecided_by(|author| author == machine);
        self.sign(roster, |roster, signer| {
            roster.confirm(signer, &objects)?;
            roster.dismiss_cutoffs(signer, |author, _| author == machine)
        })
        .await?;
        Ok(objects)
    }

    /// Every id by which something with this name can have been retracted.
    async fn ids_under(&self, name: &str) -> Result<Vec<ObjectId>> {
        insist_on(name, &self.reader.get()?.demanding(Demand::AtHand).check(name).await?)?;
        let (mut listing, mut versions) = (self.reader.get()?.objects(name), BTreeSet::new());
        while let Some(page) = listing.next_page().await? {
            versions.extend(
                page.iter().filter(|object| object.name.as_deref() == Some(name)).map(|object| object.id),
            );
        }
        let mut files = self.reader.get()?.versions(name).await?.despite_doubts();
        while let Some(page) = files.next_page().await? {
            versions.extend(page.iter().filter_map(|version| version.stat.file));
        }
        Ok(versions.into_iter().collect())
    }
}

/// Fails if the name may have a later version than the one at hand. A doubt about that one itself is a reason to retract it.
fn insist_on(name: &str, doubts: &Doubts) -> Result<()> {
    let bearing = doubts.only(|doubt| match doubt {
        Doubt::Flaw(_, flaw) => {
            matches!(flaw, Flaw::LaterSuspect | Flaw::LaterUnfinished(_) | Flaw::LaterNotKept)
        }
        Doubt::Conflict(_) => false,
        _ => doubt.is_real(),
    });
    if bearing.is_empty() { Ok(()) } else { Err(ReadError::NameInDoubt(name.to_owned(), bearing).into()) }
}

/// These ids stand for no object, so no read has to look for them in a log.
fn placeless(ids: &[ObjectId]) -> Vec<(ObjectId, Option<(MachineId, u64)>)> {
    ids.iter().map(|&id| (id, None)).collect()
}
