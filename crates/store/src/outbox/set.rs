//! A disk's outboxes: one for each priority that it has used.
//!
//! Each has positions, a cursor and losses of its own, so that one can wait for months and hold up no other. They share
//! what orders their objects: the [`Trail`](super::Trail), and the count that gives ordinals.

use std::sync::{Arc, OnceLock};

use blindmesh_seal::{Capsule, CapsuleId, Entropy, MeshId, PerPriority, Priority};
use parking_lot::Mutex;

use super::pages::Pages;
use super::{DIR, Outbox, Saved, names};
use crate::{Disk, Error, Result};

/// The normal outbox, and any others. It can be shared between threads.
pub struct Outboxes {
    all: PerPriority<OnceLock<Arc<Outbox>>>,
    /// Held while a group is given its ordinals and saved.
    pub(super) saving: Mutex<()>,
    /// Whoever is about to reopen the disk has a clone.
    pub(super) reopening: Arc<()>,
}

/// The objects of a group that have one priority.
struct Lot {
    priority: Priority,
    objects: Vec<Saved>,
    /// Where each is in the group.
    places: Vec<usize>,
}

impl From<Arc<Outbox>> for Outboxes {
    fn from(normal: Arc<Outbox>) -> Self {
        let mut all = PerPriority::<OnceLock<_>>::default();
        all[Priority::Normal] = normal.into();
        Self { all, saving: Mutex::default(), reopening: Arc::default() }
    }
}

impl Outboxes {
    /// Opens every outbox that has left a file on `disk`, and makes the normal one if need be.
    pub fn open(disk: Arc<dyn Disk>, mesh: MeshId, entropy: &mut dyn Entropy) -> Result<Self> {
        let outboxes = Self::from(Arc::new(Outbox::open(disk.clone(), mesh, entropy)?));
        for name in disk.list(DIR)? {
            if let Some(priority) = Pages::owner_of(&name) {
                match outboxes.get_or_open(priority, entropy) {
                    // A full disk has refused its first save, and left a blank cursor. If it has any object, that fails below.
                    Ok(_) | Err(Error::Full) => {}
                    Err(error) => return Err(error),
                }
            } else if let Some(position) = names::position_in(&name) {
                outboxes.get_or_open(Priority::at(position), entropy)?;
            }
        }
        Ok(outboxes)
    }

    /// Whether opening them now would give up a copy of a cursor and its notes, since that cannot be read.
    pub fn have_unreadable_cursor(disk: &dyn Disk) -> bool {
        Priority::ALL.into_iter().any(|priority| Pages::is_unreadable(disk, priority))
    }

    fn get_or_open(&self, priority: Priority, entropy: &mut dyn Entropy) -> Result<&Arc<Outbox>> {
        if let Some(outbox) = self.get(priority) {
            return Ok(outbox);
        }
        let Outbox { disk, mesh, trail, has_failed, .. } = &**self.normal();
        let outbox =
            Outbox::open_as(priority, disk.clone(), *mesh, trail.clone(), has_failed.clone(), entropy)?;
        let outbox = self.all[priority].get_or_init(|| Arc::new(outbox));
        self.normal().others.lock().push(outbox.clone());
        Ok(outbox)
    }

    /// The one that every producer has. Only it holds rows.
    pub fn normal(&self) -> &Arc<Outbox> {
        self.get(Priority::Normal).expect("it is opened first")
    }

    /// `None` if nothing was ever saved with this priority.
    pub fn get(&self, priority: Priority) -> Option<&Arc<Outbox>> {
        self.all[priority].get()
    }

    /// The one that would have this position.
    pub fn at(&self, position: u64) -> Option<&Arc<Outbox>> {
        self.get(Priority::at(position))
    }

    /// The most urgent first.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Outbox>> {
        self.all.values().filter_map(OnceLock::get)
    }

    /// The sum of a count over all of them.
    pub fn total(&self, count: impl Fn(&Outbox) -> u64) -> u64 {
        self.iter().map(|outbox| count(outbox)).fold(0, u64::saturating_add)
    }

    /// Saves a group of objects that one chain wrapped, in this order, and gives each one's position once it is durable.
    /// Each priority takes one fsync, and succeeds or fails by itself. `readable` is called whenever more can be sent.
    pub fn save(
        &self,
        capsule: &Capsule,
        group: Vec<(Priority, Saved)>,
        entropy: &mut dyn Entropy,
        readable: impl Fn(),
    ) -> Vec<Result<u64, Arc<Error>>> {
        let _one_at_a_time = self.saving.lock();
        if let Err(closed) = self.normal().check_is_open() {
            return vec![Err(Arc::new(closed)); group.len()];
        }
        if group.iter().any(|(priority, _)| !priority.is_normal()) {
            // Rows that were gathered later would pass for having been saved after these.
            self.normal().let_go();
        }
        let mut opened = PerPriority::<Option<_>>::default();
        let (mut stamper, mut stamps) = (self.normal().stamper(self.normal().next_ordinal()), Vec::new());
        for &(priority, Saved { link, .. }) in &group {
            stamps.push(stamper.next(priority));
            if let Ok(outbox) = opened[priority].get_or_insert_with(|| self.get_or_open(priority, entropy)) {
                stamper.expect(outbox, capsule.id(), link);
            }
        }
        let mut outcomes = vec![Ok(0); group.len()];
        for Lot { priority, objects, places } in lots_of(group) {
            let stamps = Vec::from_iter(places.iter().map(|&place| stamps[place].clone()));
            let first = opened[priority].take().expect("the group has this priority").and_then(|outbox| {
                let expected = *self.normal().expected.lock();
                *outbox.expected.lock() = expected;
                outbox.append(capsule, &objects, Some(stamps), false, &readable)
            });
            let first = first.map_err(Arc::new);
            for (index, place) in (0..).zip(places) {
                outcomes[place] = first.clone().map(|first| first + index);
            }
        }
        outcomes
    }

    /// See [`Outbox::expect_saves_under`].
    pub fn expect_saves_under(&self, capsule: Option<CapsuleId>) -> Result<()> {
        let outcomes = Vec::from_iter(self.iter().map(|outbox| outbox.expect_saves_under(capsule)));
        outcomes.into_iter().collect()
    }

    /// See [`Outbox::recover_trail`].
    pub fn recover_trail(&self) {
        let mut lasts = Vec::from_iter(self.iter().filter_map(|outbox| Some((outbox, outbox.last_cut()?))));
        lasts.sort_by_key(|(_, last)| last.draft.ordinal());
        lasts.into_iter().for_each(|(outbox, last)| outbox.recover_trail_from(last));
    }
}

/// In the order in which each priority first comes.
fn lots_of(group: Vec<(Priority, Saved)>) -> Vec<Lot> {
    let mut lots =
        Vec::from(Priority::ALL.map(|priority| Lot { priority, objects: Vec::new(), places: Vec::new() }));
    for (place, (priority, object)) in group.into_iter().enumerate() {
        lots[priority as usize].objects.push(object);
        lots[priority as usize].places.push(place);
    }
    lots.retain(|lot| !lot.places.is_empty());
    lots.sort_by_key(|lot| lot.places[0]);
    lots
}
