//! When a new archive may begin to sign.
//!
//! A reader does without two of the archives that it knows of. If one that it has never heard of could sign beside those two,
//! it would vouch for an old answer. So an archive signs only once it is *established*: three established archives have its
//! admission, or all that were admitted before it, or concurrently, do.
//!
//! A reader then knows of every established archive by the end of its roll call. For take the first that it did not know
//! of. It knows those that established that one, and it hears one of them, whose roster comes ahead of its answer.
//!
//! Those three may be dark by now, so archives remember who is established, and tell each other.
//!
//! One that has nobody to wait for signs at once, but only for as long as that is so: its admitter may merely have known of
//! no archive. It is remembered as established once three have its admission, so that no late admission can stop it.
//! But until we hold data we may be no mesh at all, and begin again if we hear of three archives that could be the true one.
//!
//! An archive that was out and is brought back is new again. So archives go by their tenures here.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;
use blindmesh_store::files;

use crate::ConnId;
use crate::cx::Cx;
use crate::limits::COPIES;
use crate::wire::Message;

const FILE: &str = "established";
const PER_MESSAGE: usize = 1_024;

#[derive(Default)]
pub(crate) struct Newcomers {
    tenures: BTreeMap<MachineId, MachineId>,
    /// Those that had fewer than three before them, each with those that it waits for.
    early: BTreeMap<MachineId, Vec<MachineId>>,
    /// Each archive is in one of these three.
    established: BTreeSet<MachineId>,
    /// Those that have nobody to wait for, as far as we know.
    first: BTreeSet<MachineId>,
    waiting: BTreeSet<MachineId>,
    /// Of whom each connection has been told.
    told: BTreeMap<ConnId, BTreeSet<MachineId>>,
}

impl Newcomers {
    pub fn start(&mut self, cx: &mut Cx) {
        // Earlier builds kept no such file, and signed from the first. One that is there and cannot be read shows no such past.
        let lacks_file =
            files::names(&**cx.store.disk()).is_ok_and(|names| !names.iter().any(|it| it.starts_with(FILE)));
        let has_signed = lacks_file && cx.store.producers().next().is_some();
        let saved = cx.load_state::<Option<_>>(FILE);
        self.established = saved.unwrap_or_else(|| has_signed.then(|| cx.me()).into_iter().collect());
        self.on_roster_changed(cx);
    }

    pub fn is_waiting(&self, archive: MachineId) -> bool {
        self.tenures.get(&archive).is_some_and(|tenure| self.waiting.contains(tenure))
    }

    pub fn on_roster_changed(&mut self, cx: &mut Cx) {
        self.early = cx.roster.early_archives(COPIES);
        let known = BTreeSet::from_iter(self.tenures.values().copied());
        self.tenures = cx.roster.archives().map(|it| (it.id, cx.roster.tenure_of(it.id))).collect();
        let all = BTreeSet::from_iter(self.tenures.values().copied());
        self.established.retain(|id| all.contains(id));
        if !all.is_subset(&known) && cx.store.producers().next().is_none() {
            for (tenure, beside) in cx.roster.tenures_beside(&self.established) {
                if beside.len() >= COPIES && beside.iter().any(|id| !known.contains(id)) {
                    self.established.remove(&tenure);
                }
            }
        }
        (self.first, self.waiting) =
            all.difference(&self.established).partition(|id| self.has_none_to_wait_for(id));
        self.review(cx);
    }

    /// Another archive's word. One that lies could as well say that it has an admission, and hide it from readers.
    pub fn on_established(&mut self, cx: &mut Cx, archives: Vec<MachineId>) {
        let count = self.established.len();
        self.note_established(archives);
        if self.established.len() > count {
            self.review(cx);
        }
    }

    /// For whenever an archive has declared its heads.
    pub fn review(&mut self, cx: &mut Cx) {
        self.establish(cx);
        // Among three or more that all came first, to have data and no file says as much at the next start.
        if self.tenures.len() >= COPIES && self.tenures.values().all(|id| self.has_none_to_wait_for(id)) {
            return;
        }
        cx.save_state_if_changed(FILE, &Some(&self.established));
        self.tell_others(cx);
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.told.remove(&conn);
    }

    fn note_established(&mut self, archives: Vec<MachineId>) {
        let news = archives.into_iter().filter(|id| self.waiting.remove(id) || self.first.remove(id));
        self.established.extend(news);
    }

    fn establish(&mut self, cx: &Cx) {
        if self.waiting.is_empty() && self.first.is_empty() {
            return;
        }
        let declared = cx.conns.archives().filter_map(|(_, it)| Some((it.peer, it.their_heads.as_ref()?)));
        let all = declared.chain([(cx.me(), cx.roster.heads())]);
        let known = BTreeMap::from_iter(
            all.map(|(id, heads)| (cx.roster.tenure_of(id), cx.roster.tenures_known_under(heads))),
        );
        loop {
            let is_due = |newcomer: &MachineId| {
                let has_it = |id| known.get(id).is_some_and(|it| it.contains(newcomer));
                let witnesses = known.keys().filter(|&id| !self.waiting.contains(id) && has_it(id));
                witnesses.count() >= COPIES
                    || self
                        .early
                        .get(newcomer)
                        .is_some_and(|before| !before.is_empty() && before.iter().all(has_it))
            };
            let due = Vec::from_iter(self.waiting.union(&self.first).copied().filter(is_due));
            if due.is_empty() {
                return;
            }
            self.note_established(due);
        }
    }

    fn has_none_to_wait_for(&self, tenure: &MachineId) -> bool {
        self.early.get(tenure).is_some_and(Vec::is_empty)
    }

    /// Each is told only of those whose admission it has, and that would otherwise wait.
    fn tell_others(&mut self, cx: &mut Cx) {
        let later =
            BTreeSet::from_iter(self.established.iter().copied().filter(|id| !self.has_none_to_wait_for(id)));
        for (conn, open) in cx.conns.archives() {
            let told = self.told.entry(conn).or_default();
            let Some(heads) = open.their_heads.as_ref().filter(|_| !later.is_subset(told)) else {
                continue;
            };
            let known = cx.roster.tenures_known_under(heads);
            let news = later.intersection(&known).copied().filter(|&id| told.insert(id));
            for some in Vec::from_iter(news).chunks(PER_MESSAGE) {
                cx.send(conn, &Message::Established(some.to_vec()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use blindmesh_roster::{Role, Roster, Trust};

    use super::*;
    use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, Sample, founded, id, request, signer};

    const NEW: [&str; 3] = ["new-1", "new-2", "new-3"];

    fn after_admissions(me: &str) -> (Kit, Newcomers) {
        let mut kit = Kit::new(ARCHIVES[0]);
        kit.signer = signer(me);
        for name in NEW {
            kit.roster.admit(&signer(ADMIN), &[request(name, Role::Archive)], false).unwrap();
        }
        (kit, Newcomers::default())
    }

    #[test]
    fn new_archives_do_not_establish_each_other() {
        let (mut kit, mut newcomers) = after_admissions(ARCHIVES[0]);
        NEW.into_iter().chain([ARCHIVES[1]]).for_each(|name| _ = kit.connect(name));
        newcomers.start(&mut kit.cx());
        assert_eq!(newcomers.waiting, NEW.map(id).into());
        kit.connect(ARCHIVES[2]);
        newcomers.review(&mut kit.cx());
        assert!(newcomers.waiting.is_empty());
    }

    #[test]
    fn an_admin_with_an_old_roster_does_not_lessen_what_a_newcomer_waits_for() {
        let (mut kit, mut newcomers) = (Kit::new(ARCHIVES[0]), Newcomers::default());
        let retired = ARCHIVES[2..].iter().map(|name| Trust { machine: id(name), tips: Vec::new().into() });
        kit.roster.remove(&signer(ADMIN), retired.collect()).unwrap();
        let mut old = kit.roster.clone();
        old.admit(&signer(ADMIN), &[request(NEW[0], Role::Archive)], false).unwrap();
        kit.roster.admit(&signer(ADMIN), &[request(NEW[1], Role::Archive)], false).unwrap();
        kit.roster.absorb(&old).unwrap();
        kit.connect(ARCHIVES[1]);
        newcomers.start(&mut kit.cx());
        assert!(newcomers.is_waiting(id(NEW[0])));
        kit.connect(NEW[1]);
        newcomers.review(&mut kit.cx());
        assert!(!newcomers.is_waiting(id(NEW[0])));
    }

    /// The roster of an admin that knows none of the present archives, and has admitted this one.
    fn with_only(name: &str) -> Roster {
        let mut roster = founded();
        roster.admit(&signer(ADMIN), &[request(name, Role::Archive)], false).unwrap();
        roster
    }

    #[test]
    fn an_archive_whose_admitter_knew_of_none_does_not_pass_for_the_first() {
        let (mut kit, mut newcomers) = (Kit::new(ARCHIVES[0]), Newcomers::default());
        let theirs = std::mem::replace(&mut kit.roster, with_only(NEW[0]));
        kit.signer = signer(NEW[0]);
        newcomers.start(&mut kit.cx());
        kit.roster.absorb(&theirs).unwrap();
        newcomers.on_roster_changed(&mut kit.cx());
        ARCHIVES[..2].iter().for_each(|name| _ = kit.connect(name));
        newcomers.on_established(&mut kit.cx(), ARCHIVES.map(id).into());
        assert!(newcomers.is_waiting(id(NEW[0])));
        kit.connect(ARCHIVES[2]);
        newcomers.review(&mut kit.cx());
        assert!(!newcomers.is_waiting(id(NEW[0])));
    }

    #[test]
    fn archives_that_have_met_as_a_new_mesh_begin_again_on_hearing_of_the_true_one_unless_they_hold_data() {
        for (count, has_data) in [(3, false), (2, false), (3, true)] {
            let (mut kit, mut newcomers, ours) = (Kit::new(ARCHIVES[0]), Newcomers::default(), &NEW[..count]);
            let theirs = std::mem::replace(&mut kit.roster, founded());
            for name in ours {
                kit.roster.admit(&signer(ADMIN), &[request(name, Role::Archive)], false).unwrap();
            }
            kit.signer = signer(NEW[1]);
            ours.iter().filter(|&&name| name != NEW[1]).for_each(|name| _ = kit.connect(name));
            newcomers.start(&mut kit.cx());
            assert!(!newcomers.is_waiting(id(NEW[1])));
            kit.roster.absorb(&theirs).unwrap();
            if has_data {
                Sample::new(GATEWAYS[0], 0, 10).put(&mut kit.store);
            }
            newcomers.on_roster_changed(&mut kit.cx());
            ARCHIVES[..2].iter().for_each(|name| _ = kit.connect(name));
            newcomers.on_established(&mut kit.cx(), ARCHIVES.map(id).into());
            assert_eq!(newcomers.is_waiting(id(NEW[1])), !has_data);
            kit.connect(ARCHIVES[2]);
            newcomers.review(&mut kit.cx());
            assert!(!newcomers.is_waiting(id(NEW[1])));
        }
    }

    #[test]
    fn nor_does_such_an_admission_stop_the_first_archives_though_one_restarts_and_one_is_emptied() {
        let (mut kit, mut newcomers) = (Kit::new(ARCHIVES[0]), Newcomers::default());
        let conns = [1, 2].map(|peer| kit.connect(ARCHIVES[peer]));
        newcomers.start(&mut kit.cx());
        kit.roster.absorb(&with_only(NEW[0])).unwrap();
        newcomers.on_roster_changed(&mut kit.cx());
        kit.store.commit().unwrap();
        let Some(Message::Established(told)) = kit.sent(conns[0]).pop() else { panic!("it told nobody") };
        conns.into_iter().for_each(|conn| kit.disconnect(conn));
        let mut emptied = Kit::new(ARCHIVES[1]);
        for (kit, told) in [(&mut kit, Vec::new()), (&mut emptied, told)] {
            kit.roster.absorb(&with_only(NEW[0])).unwrap();
            let mut restarted = Newcomers::default();
            restarted.start(&mut kit.cx());
            restarted.on_established(&mut kit.cx(), told);
            assert_eq!(restarted.waiting, [id(NEW[0])].into());
        }
    }

    #[test]
    fn an_archive_that_signed_under_an_earlier_build_goes_on_and_one_that_has_only_fetched_does_not() {
        for is_upgraded in [true, false] {
            let (mut kit, mut newcomers) = after_admissions(NEW[0]);
            if !is_upgraded {
                newcomers.start(&mut kit.cx());
            }
            Sample::new(GATEWAYS[0], 0, 10).put(&mut kit.store);
            kit.store.commit().unwrap();
            let mut restarted = Newcomers::default();
            restarted.start(&mut kit.cx());
            assert_eq!(restarted.is_waiting(id(NEW[0])), !is_upgraded);
        }
    }

    #[test]
    fn a_newcomer_whose_file_has_rotted_does_not_pass_for_one_that_signed_under_an_earlier_build() {
        let (mut kit, mut newcomers) = after_admissions(NEW[0]);
        newcomers.start(&mut kit.cx());
        Sample::new(GATEWAYS[0], 0, 10).put(&mut kit.store);
        kit.store.commit().unwrap();
        let file = kit.store.disk().open(&format!("files/{FILE}")).unwrap();
        file.write_at(0, &[&vec![0xFF; file.size().unwrap().try_into().unwrap()]]).unwrap();
        let mut restarted = Newcomers::default();
        restarted.start(&mut kit.cx());
        assert!(restarted.is_waiting(id(NEW[0])));
    }
}
