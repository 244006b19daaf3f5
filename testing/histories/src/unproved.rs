//! Histories in which an unread version only seems to be earlier than the latest. They are written out, since a seed's story
//! changes with the watcher.

use blindmesh_reader::model::Archive;
use blindmesh_reader::{Shortcuts, Want};
use blindmesh_seal::{
    AccessRecord, BatchId, CapsuleId, Displaces, Dot, Draft, Era, EraId, Label, Life, Marks, Part, Priority,
    Signer,
};

use crate::lazy::{GATEWAY, ROSTER, item};

/// Where a disk signs its next object.
#[derive(Clone, Default)]
struct Disk {
    era: u32,
    position: u64,
    lead: i64,
    prev: Option<BatchId>,
    life: Life,
    link: u32,
    after: Vec<Dot>,
}

impl Disk {
    fn dot(&self, is_heard: bool) -> Dot {
        Dot { life: self.life, end: self.link, is_heard }
    }

    fn restart(&mut self, life: Life, after: &[Dot]) {
        (self.life, self.link, self.after) = (life, 0, after.to_vec());
    }
}

struct Mesh {
    archive: Archive,
    objects: usize,
}

impl Mesh {
    fn new() -> Self {
        Self { archive: Archive::new(ROSTER.clone().into(), GATEWAY().id()), objects: 0 }
    }

    /// Saves the name that is read, with so many other names on either side that no read comes upon it by chance.
    fn save(&mut self, disk: &mut Disk, part: Option<Part>) {
        for nth in 0..41 {
            let (name, part) =
                if nth == 20 { ("level".into(), part) } else { (format!("z{}", self.objects), None) };
            self.sign(disk, &Label { name, part, ..Label::default() });
        }
    }

    fn sign(&mut self, disk: &mut Disk, label: &Label) {
        let (signer, mut capsule) = (Signer::new(GATEWAY(), ROSTER.mesh()), [0; 32]);
        capsule[..8].copy_from_slice(&disk.life.to_le_bytes());
        let draft = Draft {
            era: Era { id: EraId { number: disk.era, tag: 0 }, heard: None },
            lead: disk.lead,
            items: vec![item(self.objects, label, 1, &signer)],
            records: vec![AccessRecord::from_bytes([0; 32])],
            ..Draft::new(disk.position, CapsuleId::from_bytes(capsule), disk.link)
        };
        let batch = draft.sign(&signer, disk.prev, None);
        (disk.prev, disk.position, disk.link) = (Some(batch.id()), disk.position + 1, disk.link + 1);
        self.archive.add(batch, &disk.after, [vec![0]].into_iter());
        self.objects += 1;
    }

    /// Every way of reading must warn of a conflict, or none. A read that need not warn must also skip something.
    fn assert_conflict(mut self, is_expected: bool) {
        let want = Want::File { name: "gauge/level".into(), last_bytes: None };
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            for _ in 0..self.objects / 20 {
                self.archive.update_manifest().await.unwrap();
            }
            for way in [Shortcuts::None, Shortcuts::Skipping, Shortcuts::Manifests] {
                let given = self.archive.give(&want, way).await.unwrap().unwrap();
                let has_conflict = given.warnings.iter().any(|it| it.contains("conflicting"));
                assert_eq!(has_conflict, is_expected, "{way:?}: {given:?}");
                assert!(is_expected || way == Shortcuts::None || given.has_skipped, "{way:?}");
            }
        });
    }
}

fn long_after_a_first_version() -> (Mesh, Disk) {
    let (mut mesh, mut disk) = (Mesh::new(), Disk::default());
    mesh.save(&mut disk, None);
    (0..5).for_each(|_| live_on(&mut mesh, &mut disk));
    mesh.sign(&mut disk, &Label { name: "z".into(), ..Label::default() });
    (mesh, disk)
}

/// Enough that the life which follows is not near the one before.
fn live_on(mesh: &mut Mesh, disk: &mut Disk) {
    for _ in 0..80 {
        mesh.sign(disk, &Label { name: format!("z{}", mesh.objects), ..Label::default() });
    }
    disk.restart(disk.life + 1, &[disk.dot(false)]);
}

#[test]
fn a_break_in_a_chain_does_not_make_a_read_fetch_all_of_it() {
    let (mut mesh, mut disk) = long_after_a_first_version();
    mesh.save(&mut disk, None);
    disk.prev = None;
    for _ in 0..5 {
        mesh.save(&mut disk, None);
        live_on(&mut mesh, &mut disk);
    }
    mesh.save(&mut disk, None);
    mesh.assert_conflict(false);
}

#[test]
fn a_greater_position_on_another_chain_of_the_era_proves_nothing() {
    let (mut mesh, _) = long_after_a_first_version();
    mesh.save(&mut Disk { position: 1 << 40, life: 10, ..Disk::default() }, None);
    mesh.assert_conflict(true);
}

#[test]
fn a_greater_ordinal_in_another_log_proves_the_order_only_if_lives_do() {
    for is_one_disk in [false, true] {
        let (mut mesh, disk) = long_after_a_first_version();
        let position = Priority::Low.first_position();
        let mut low =
            Disk { position, lead: disk.position.cast_signed() - position.cast_signed(), ..Disk::default() };
        low.restart(10, &[disk.dot(false)][..is_one_disk.into()]);
        live_on(&mut mesh, &mut low);
        mesh.save(&mut low, None);
        mesh.assert_conflict(!is_one_disk);
    }
}

#[test]
fn rows_that_are_saved_twice_are_no_later_for_what_their_disk_has_heard_meanwhile() {
    let ((mut mesh, other), mut disk) =
        (long_after_a_first_version(), Disk { era: 1, position: 1 << 40, life: 10, ..Disk::default() });
    let part = Part {
        file: 7,
        offset: 0,
        marks: Some(Marks { before: 0, after: 1, follows_unmarked: false }),
        more_follows: false,
        takeover: None,
        displaces: Some(Displaces::Unknown),
        anchor: None,
        warrant: None,
    };
    mesh.save(&mut disk, Some(part));
    live_on(&mut mesh, &mut disk);
    disk.after.push(other.dot(true));
    mesh.save(&mut disk, Some(part));
    mesh.assert_conflict(true);
}
