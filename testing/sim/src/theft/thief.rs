//! The thief. It sees every record, and tries any deed with any of its keys, on any past.

use blindmesh_roster::limits::NAMED_HEADS;
use blindmesh_roster::{Deed, Profile, Record, Role, Roster, Trust};
use blindmesh_seal::ObjectId;

use super::cast::*;
use super::mesh::{Mesh, Sign, bytes};

/// A flood takes as long as ten histories.
const FLOODS_ONE_IN: u32 = 200;

pub struct Thief {
    keys: Vec<usize>,
    /// The past that it signed on last, with that record.
    latest: Roster,
    records: u64,
}

impl Thief {
    pub fn stealing(mesh: &mut Mesh, loot: &[usize]) -> Self {
        mesh.stolen = loot.to_vec();
        loot.iter().for_each(|&who| mesh.lose(who));
        let latest = mesh.rosters[loot[0]].clone();
        mesh.leaked
            .extend(latest.generations().map(|(id, _)| id).filter(|_| MACHINES[loot[0]].1 == Role::Analyst));
        Self { keys: [loot, &MADE_UP].concat(), latest, records: 0 }
    }

    /// How many of its records were valid.
    pub fn records(&self) -> u64 {
        self.records
    }

    pub fn forge(&mut self, mesh: &mut Mesh) {
        let mut past = self.choose_past(mesh);
        // Now and then it tries a key that has no right.
        let admins: Vec<_> = self.keys.iter().copied().filter(|&key| past.is_admin(id(key))).collect();
        let authors = if admins.is_empty() || mesh.dice.u8(..16) == 0 { &self.keys } else { &admins };
        let (author, sign) =
            (pick(mesh, authors), pick::<Sign>(mesh, &[Record::sign, Record::sign_version_1]));
        let is_flood = past.is_admin(id(author)) && mesh.dice.u32(..FLOODS_ONE_IN) == 0;
        let deeds = if is_flood {
            (0..=NAMED_HEADS).map(junk).collect()
        } else {
            vec![self.choose_deed(mesh, &past)]
        };
        for sign in [sign, Record::sign] {
            let signed =
                deeds.iter().filter_map(|deed| sign(signer(author), past.heads().clone(), deed.clone()).ok());
            let records: Vec<_> = signed.collect();
            if past.merge(&bytes(&records), true).is_ok() {
                mesh.tell(|| format!("the thief, as {}: {}", name(author), describe(&records[0])));
                mesh.leaked.extend(records.iter().map(Record::id));
                mesh.pasts.push(past.clone());
                if is_flood {
                    mesh.deliver(ARCHIVES[0], &past);
                }
                (self.latest, self.records) = (past, self.records + records.len() as u64);
                return;
            }
        }
    }

    /// Has a hostile archive pass on some of what has been signed.
    pub fn hand_over(&mut self, mesh: &mut Mesh, to: usize) {
        let past = if mesh.dice.bool() { self.latest.clone() } else { any_past(mesh) };
        mesh.tell(|| format!("{} is handed {:?}", name(to), past.heads()));
        mesh.deliver(to, &past);
    }

    fn choose_past(&self, mesh: &mut Mesh) -> Roster {
        let mut past = if mesh.dice.u8(..3) == 0 { any_past(mesh) } else { self.latest.clone() };
        if mesh.dice.u8(..5) == 0 {
            past.absorb(&any_past(mesh)).expect("valid records");
        }
        past
    }

    fn choose_deed(&self, mesh: &mut Mesh, past: &Roster) -> Deed {
        let known: Vec<_> =
            past.machines().map(|machine| who(machine.id)).filter(|&it| it < RECOVERY).collect();
        let (anyone, own) = (pick(mesh, &known), pick(mesh, &self.keys));
        let target = id(if mesh.dice.bool() { anyone } else { own });
        // Its own name, the stolen machine's, or anyone's.
        let namesake = pick(mesh, &[own, own, self.keys[0], anyone, MADE_UP[0]]);
        let admit = |profile: Profile, admin| Deed::Admit { admin, machines: vec![profile] };
        match mesh.dice.u8(..16) {
            0..5 => admit(profile_as(own, namesake, Role::Analyst), mesh.dice.u8(..4) > 0),
            5 => admit(profile_as(own, namesake, pick(mesh, &[Role::Gateway, Role::Archive])), false),
            // A gateway's consent is not checked, so any key can be admitted as one.
            6 => admit(profile_as(anyone, namesake, Role::Gateway), false),
            7 => admit(
                Profile { replaces: Some(id(anyone).into()), ..profile_as(own, namesake, Role::Gateway) },
                false,
            ),
            8 => admit(request(anyone).profile(), MACHINES[anyone].1 == Role::Analyst),
            9..13 => Deed::Remove { targets: vec![Trust { machine: target, tips: [].into() }] },
            13 => Deed::Settle { machines: vec![target], parted: None, choice: None },
            _ => Deed::Generation { key: CAST.sealing_key.clone() },
        }
    }
}

fn pick<T: Copy>(mesh: &mut Mesh, choices: &[T]) -> T {
    choices[mesh.dice.usize(..choices.len())]
}

fn any_past(mesh: &mut Mesh) -> Roster {
    mesh.pasts[mesh.dice.usize(..mesh.pasts.len())].clone()
}

fn junk(number: usize) -> Deed {
    Deed::Restore { objects: [ObjectId::of(&number.to_le_bytes())].into() }
}

fn describe(record: &Record) -> String {
    let deed = match record.deed() {
        Deed::Admit { admin, machines } => {
            let Profile { id, name: asked, role, replaces, .. } = &machines[0];
            let replaced = replaces.as_ref().map(|old| name(who(**old)));
            format!(
                "admits {}'s key as the {role} {asked} (admin: {admin}, replaces: {replaced:?})",
                name(who(*id))
            )
        }
        Deed::Remove { targets } => format!("removes {}", name(who(targets[0].machine))),
        Deed::Settle { machines, .. } => format!("settles for {}", name(who(machines[0]))),
        Deed::Generation { .. } => "mints".to_owned(),
        _ => "floods".to_owned(),
    };
    format!("{deed}, in {:?} of version {} on {:?}", record.id(), record.bytes()[0], record.parents())
}
