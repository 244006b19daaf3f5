//! Strangers that have called with an admission by an admin who is out. This is for operators: no rule uses it.
//!
//! No roster may take such an admission, or a removed laptop could add records for ever. But it may be an honest gateway's,
//! which then saves for nobody. So each archive keeps a short list of those that have called lately, and shows it to the laptops.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::{Role, Roster, Standing, is_name};
use blindmesh_seal::MachineId;

use super::Peer;
use crate::cx::Cx;
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{ConnId, Now, Refusal};

/// A thief can make any number. One that is pushed out is back with its next call.
const MOST: usize = 64;
/// Longer than a gateway takes to call every archive.
const REMEMBERED: Duration = Duration::from_secs(25 * 3600);

#[derive(Default)]
pub(crate) struct Callers {
    /// On an archive, the one that called last comes last.
    own: Vec<(Now, MachineId, String)>,
    is_untold: bool,
    /// On a laptop, each archive's list.
    told: BTreeMap<ConnId, (MachineId, Vec<(MachineId, String)>)>,
}

impl Callers {
    /// Each one's name and id, until it is admitted. An archive can make them up, so one that it called is named too.
    pub fn describe(&self, roster: &Roster) -> impl Iterator<Item = String> + use<> {
        let mut all = BTreeMap::from_iter(
            self.own.iter().map(|(_, machine, name)| (*machine, format!("{name} ({machine})"))),
        );
        for (archive, list) in self.told.values() {
            let archive = roster.name_of(*archive);
            all.extend(list.iter().map(|(id, name)| (*id, format!("{name} ({id}, says {archive})"))));
        }
        all.retain(|&machine, _| roster.standing(machine) == Standing::Stranger);
        all.into_values()
    }

    pub fn on_call(&mut self, cx: &Cx, machine: MachineId, name: String) {
        if cx.role != Role::Archive || !is_name(&name) {
            return;
        }
        self.is_untold |= self.own.extract_if(.., |(_, known, _)| *known == machine).count() == 0;
        self.own.push((cx.now, machine, name));
        self.own.drain(..self.own.len().saturating_sub(MOST));
    }

    pub fn on_list(&mut self, archive: Peer, list: Vec<(MachineId, String)>) -> Handled {
        if list.len() > MOST || !list.iter().all(|(_, name)| is_name(name)) {
            return Err(Refusal::TooMuch);
        }
        self.told.insert(archive.conn, (archive.id, list));
        Ok(())
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.told.remove(&conn);
    }

    pub fn tick(&mut self, cx: &mut Cx, followers: &[ConnId]) {
        self.is_untold |= self.own.extract_if(.., |(at, ..)| cx.now > *at + REMEMBERED).count() > 0;
        if std::mem::take(&mut self.is_untold) {
            followers.iter().for_each(|&conn| self.send(cx, conn));
        }
    }

    /// Tells a new follower.
    pub fn share(&self, cx: &mut Cx, conn: ConnId) {
        if !self.own.is_empty() {
            self.send(cx, conn);
        }
    }

    fn send(&self, cx: &mut Cx, conn: ConnId) {
        if cx.conns.get(conn).is_some_and(|open| open.role == Some(Role::Analyst)) {
            cx.send(conn, &Message::Callers(self.list()));
        }
    }

    fn list(&self) -> Vec<(MachineId, String)> {
        self.own.iter().map(|(_, machine, name)| (*machine, name.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ADMIN, ARCHIVES, Kit, id};

    #[test]
    fn a_laptop_says_on_whose_word_it_names_a_caller() {
        let (mut kit, mut callers) = (Kit::new(ADMIN), Callers::default());
        callers.on_list(kit.peer(ARCHIVES[1]), vec![(id("weir"), "weir".to_owned())]).unwrap();
        assert!(callers.describe(&kit.roster).any(|it| it.starts_with("weir") && it.contains(ARCHIVES[1])));
    }

    #[test]
    fn a_thiefs_callers_take_little_room_and_are_forgotten_once_they_stop() {
        let (mut kit, mut callers) = (Kit::new(ARCHIVES[0]), Callers::default());
        let laptop = kit.connect(ADMIN);
        for name in (0..200).map(|number| format!("x{number}")) {
            callers.on_call(&kit.cx(), id(&name), name);
        }
        for count in [MOST, 0] {
            callers.tick(&mut kit.cx(), &[laptop]);
            assert!(matches!(&kit.sent(laptop)[..], [Message::Callers(list)] if list.len() == count));
            kit.advance(2 * REMEMBERED);
        }
    }
}
