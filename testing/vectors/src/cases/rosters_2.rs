//! Records of version 2, signed on a mesh that was founded under version 1.

use blindmesh_roster::{Deed, Profile, Record, RemovalPlan, Role, Seat, Tip, Trust};
use blindmesh_seal::{BatchId, Heads, ObjectId, SealingKey, Signer};
use serde_json::json;

use super::Cases;
use super::rosters::{Founded, admit, remove, request};

pub(super) fn rosters() -> Cases {
    let mut founded = Founded::new();
    let newcomers = [(); 2].map(|()| founded.mesh.machine());
    let mut cases = Cases::new(json!({ "mesh": founded.mesh.id }));
    add_names(&founded, &newcomers, &mut cases);
    add_backdated_names(&founded, &newcomers[0], &mut cases);
    add_stations(&founded, &newcomers, &mut cases);
    add_doubts(&founded, &mut cases);
    add_ended_deeds(&founded, &mut cases);
    let heir = founded.mesh.machine();
    add_settled_stations(&founded, &newcomers, &heir, &mut cases);
    add_choices(&founded, &newcomers, &mut cases);
    add_voided_name(&founded, &heir, &mut cases);
    add_retirements(&founded, &mut cases);
    cases
}

fn add_retirements(founded: &Founded, cases: &mut Cases) {
    let Founded { mesh, ada, bob, records } = founded;
    let last = Heads::new(records.last().map(Record::id));
    let retire =
        |machine| Record::sign_retirement(ada, last.clone(), remove(machine)).expect("a small record");
    cases.accept("the retirement of a gateway ends no generation", founded.with(&[&retire(&mesh.gateway)]));
    cases.accept("that of a laptop does", founded.with(&[&retire(bob)]));
    let plan =
        RemovalPlan { is_retirement: true, unclosed: vec![mesh.gateway.id()], ..RemovalPlan::default() };
    let unclosed =
        Record::sign_removal(ada, last.clone(), remove(&mesh.gateway), &plan).expect("a small record");
    cases.accept("nor does that of a gateway that was not closed", founded.with(&[&unclosed]));
}

pub(super) fn sign(author: &Signer, parents: &[&Record], deed: Deed) -> Record {
    Record::sign(author, Heads::new(parents.iter().map(|parent| parent.id())), deed).expect("a small record")
}

fn sign_version_1(author: &Signer, parent: &Record, deed: Deed) -> Record {
    Record::sign_version_1(author, Heads::new([parent.id()]), deed).expect("a small record")
}

fn add_names(founded: &Founded, [one, other]: &[Signer; 2], cases: &mut Cases) {
    let Founded { mesh, ada, bob, records } = founded;
    let last = &records[records.len() - 1];
    let by_ada = sign(ada, &[last], admit(one, Role::Gateway, "gauge-8"));
    let by_bob = sign(bob, &[last], admit(other, Role::Gateway, "gauge-8"));
    let settle = |author, machine: &Signer| {
        sign(
            author,
            &[&by_ada, &by_bob],
            Deed::Settle { machines: vec![machine.id()], parted: None, choice: None },
        )
    };
    let (for_one, for_other) = (settle(ada, one), settle(bob, other));
    let bob_out = sign(ada, &[&for_other], remove(bob));
    cases.accept("one name given twice at once", founded.with(&[&by_ada, &by_bob]));
    cases.accept("that name settled", founded.with(&[&by_ada, &by_bob, &for_other]));
    cases.accept("opposed settlements", founded.with(&[&by_ada, &by_bob, &for_one, &for_other]));
    cases.accept(
        "a settlement by an admin since removed",
        founded.with(&[&by_ada, &by_bob, &for_other, &bob_out]),
    );

    let renamed = sign(bob, &[&records[2]], admit(&mesh.gateway, Role::Gateway, "spare"));
    let bob_out = sign(ada, &[last, &renamed], remove(bob));
    cases.accept("one key given two names at once", founded.with(&[&renamed]));
    cases.accept("one of those by an admin since removed", founded.with(&[&renamed, &bob_out]));

    let allow =
        |machine: &Signer| Deed::Allow { producers: vec![machine.id()], monthly_bytes: 5_000_000_000 };
    cases.accept("an allowance", founded.with(&[&sign(ada, &[last], allow(&mesh.gateway))]));
    for (reason, name, deed) in [
        ("already-member", "a key admitted under a second name", admit(bob, Role::Analyst, "cara")),
        ("name-taken", "a name given to a second key", admit(one, Role::Analyst, "bob")),
        ("unknown-machine", "an allowance for a stranger", allow(one)),
    ] {
        cases.refuse(reason, name, founded.with(&[&sign(bob, &[last], deed)]));
    }
}

fn add_ended_deeds(founded: &Founded, cases: &mut Cases) {
    let Founded { mesh, ada, bob, records } = founded;
    let objects = |byte| vec![ObjectId::from_bytes([byte; 32])];
    let hidden = sign(
        ada,
        &[&records[records.len() - 1]],
        Deed::Retract { objects: objects(0x55).into(), places: None },
    );
    let shown = sign(bob, &[&hidden], Deed::Restore { objects: objects(0x55).into() });
    let other = sign(bob, &[&shown], Deed::Retract { objects: objects(0x66).into(), places: None });
    let bob_out = sign(ada, &[&other], remove(bob));
    cases.accept(
        "a retraction and a restoration end with their author",
        founded.with(&[&hidden, &shown, &other, &bob_out]),
    );

    let trust = |ends: &[u64]| {
        let tips = ends.iter().map(|&end| Tip { start: 0, end, id: BatchId::from_bytes([end as u8; 32]) });
        vec![Trust { machine: mesh.gateway.id(), tips: tips.collect() }]
    };
    for (name, first) in
        [("an admin's trust outranks a former one's", ada), ("what former admins agree on is trusted", bob)]
    {
        let removed = sign(first, &[&hidden], Deed::Remove { targets: trust(&[1, 2]) });
        let again = sign(bob, &[&removed], Deed::Remove { targets: trust(&[2, 3]) });
        let vouched = sign(bob, &[&again], Deed::Vouch { trusted: trust(&[4]) });
        let bob_out = sign(ada, &[&vouched], remove(bob));
        cases.accept(name, founded.with(&[&hidden, &removed, &again, &vouched, &bob_out]));
    }

    let removed = sign(bob, &[&hidden], Deed::Remove { targets: trust(&[1, 2]) });
    let [bob_out, backdated] = [&removed, &hidden].map(|seen| sign(ada, &[seen], remove(bob)));
    cases.accept(
        "a backdated removal of a former admin voids no trust",
        founded.with(&[&hidden, &removed, &bob_out, &backdated]),
    );
}

fn add_backdated_names(founded: &Founded, decoy: &Signer, cases: &mut Cases) {
    let (bob, last) = (&founded.bob, &founded.records[founded.records.len() - 1]);
    let renamed = sign_version_1(bob, last, admit(bob, Role::Analyst, "cara"));
    let taken = sign_version_1(bob, &renamed, admit(decoy, Role::Analyst, "bob"));
    cases.accept(
        "version 1 renames a key, and gives its name away, in vain",
        founded.with(&[&renamed, &taken]),
    );

    let newer = sign(bob, &[last], Deed::Restore { objects: [].into() });
    let older = sign_version_1(bob, &newer, remove(bob));
    cases.accept("version 1 after version 2", founded.with(&[&newer, &older]));
    let hidden = Record::sign_hidden(bob, Heads::new([last.id()]), remove(bob)).expect("a small record");
    cases.refuse("malformed", "a removal that the first release would not see", founded.with(&[&hidden]));
    let settled =
        sign_version_1(bob, last, Deed::Settle { machines: vec![bob.id()], parted: None, choice: None });
    cases.refuse("malformed", "a settlement of version 1", founded.with(&[&settled]));
}

fn add_voided_name(founded: &Founded, gateway: &Signer, cases: &mut Cases) {
    let (bob, last) = (&founded.bob, &founded.records[founded.records.len() - 1]);
    let [first, second] =
        ["gauge-8", "gauge-9"].map(|name| sign(bob, &[last], admit(gateway, Role::Gateway, name)));
    let bob_out = sign(bob, &[&second], remove(bob));
    cases.accept(
        "two names by a former admin, of which one is void",
        founded.with(&[&first, &second, &bob_out]),
    );
}

fn replace(new: &Signer, name: &str, old: &Signer) -> Deed {
    let profile = Profile { replaces: Some(old.id().into()), ..request(new, Role::Gateway, name).profile() };
    Deed::Admit { admin: false, machines: vec![profile] }
}

fn add_settled_stations(founded: &Founded, [one, other]: &[Signer; 2], heir: &Signer, cases: &mut Cases) {
    let Founded { mesh, ada, bob, records } = founded;
    let stolen = sign(ada, &[&records[records.len() - 1]], remove(&mesh.gateway));
    let by_ada = sign(ada, &[&stolen], replace(one, "gauge-8", &mesh.gateway));
    let by_bob = sign(bob, &[&stolen], replace(other, "gauge-9", &mesh.gateway));
    let settle = |author, parents: &[&Record], winner: &Signer, loser: &Signer| {
        sign(
            author,
            parents,
            Deed::Settle { machines: vec![winner.id()], parted: Some(vec![loser.id()]), choice: None },
        )
    };
    let mut accept = |name, more: &[&Record]| {
        cases.accept(name, founded.with(&[&[&stolen, &by_ada, &by_bob], more].concat()));
    };
    let (for_one, for_other) =
        (settle(bob, &[&by_ada, &by_bob], one, other), settle(ada, &[&by_ada, &by_bob], other, one));
    accept("a station settled", &[&for_one]);
    accept("a station settled both ways at once", &[&for_one, &for_other]);
    accept(
        "a station settled one way and then the other",
        &[&for_one, &settle(ada, &[&for_one], other, one)],
    );
    accept("a station settled by an admin since removed", &[&for_one, &sign(ada, &[&for_one], remove(bob))]);
    accept("the winner of a station removed", &[&for_one, &sign(ada, &[&for_one], remove(one))]);
    let loser_out = sign(ada, &[&for_one], remove(other));
    let replaced = sign(ada, &[&loser_out], replace(heir, "gauge-10", other));
    accept("the loser of a station replaced", &[&for_one, &loser_out, &replaced]);
}

fn add_choices(founded: &Founded, [second, third]: &[Signer; 2], cases: &mut Cases) {
    let Founded { mesh, ada, bob, records } = founded;
    let stolen = sign(ada, &[&records[records.len() - 1]], remove(&mesh.gateway));
    let true_one = sign(bob, &[&stolen], replace(second, "gauge-8", &mesh.gateway));
    let out = sign(ada, &[&true_one], remove(second));
    let heir = sign(ada, &[&out], replace(third, "gauge-9", second));
    let forged = sign(bob, &[&stolen], admit(second, Role::Gateway, "gauge-8"));
    let voiding = sign(bob, &[&forged], remove(bob));
    let choose = |author, parents: &[&Record], admission: &Record| {
        let choice = Some(Box::new((second.id(), admission.id())));
        sign(author, parents, Deed::Settle { machines: Vec::new(), parted: None, choice })
    };
    let mut accept = |name, more: &[&Record]| {
        cases.accept(
            name,
            founded.with(&[&[&stolen, &true_one, &out, &heir, &forged, &voiding], more].concat()),
        );
    };
    let (right, wrong) =
        (choose(ada, &[&heir, &voiding], &true_one), choose(ada, &[&heir, &voiding], &forged));
    accept("a removed replacement that a thief has moved", &[]);
    accept("its true admission chosen", &[&right]);
    accept("one admission chosen and then the other", &[&wrong, &choose(ada, &[&wrong], &true_one)]);
    accept("both admissions chosen at once", &[&right, &wrong]);
    accept("an admission chosen by an admin since removed", &[&choose(bob, &[&heir], &true_one)]);
    accept("a choice of a record that does not admit it", &[&choose(ada, &[&heir, &voiding], &heir)]);

    let last = &records[records.len() - 1];
    let late = (0..3).fold(vec![stolen.clone()], |mut line, _| {
        line.push(sign(ada, &[&line[line.len() - 1]], Deed::Vouch { trusted: Vec::new() }));
        line
    });
    let first = sign(ada, &[&late[3]], admit(second, Role::Gateway, "gauge-8"));
    let first_out = sign(ada, &[&first], remove(second));
    let next = sign(ada, &[&first_out], replace(third, "gauge-9", second));
    let bob_out = sign(ada, &[&next], remove(bob));
    let renamed = sign(bob, &[last], admit(second, Role::Gateway, "spare"));
    let renamed_out = sign(bob, &[&renamed], remove(second));
    let early = sign(bob, &[&renamed_out], replace(third, "gauge-9", second));
    let rest = [&first, &first_out, &next, &bob_out, &renamed, &renamed_out, &early];
    let all = Vec::from_iter(late.iter().chain(rest));
    cases.accept("a replacement that a thief has admitted earlier", founded.with(&all));
}

fn add_stations(founded: &Founded, [one, other]: &[Signer; 2], cases: &mut Cases) {
    let Founded { mesh, ada, bob, records } = founded;
    let last = &records[records.len() - 1];
    let stolen = sign(ada, &[last], remove(&mesh.gateway));
    let second = sign(ada, &[&stolen], replace(one, "gauge-9", &mesh.gateway));
    let second_out = sign(ada, &[&second], remove(one));
    let third = sign(ada, &[&second_out], replace(other, "gauge-7", one));
    let rival = sign(bob, &[&stolen], replace(other, "gauge-7", &mesh.gateway));
    cases.accept("a gateway replaced", founded.with(&[&stolen, &second]));
    cases.accept("and again, under the first name", founded.with(&[&stolen, &second, &second_out, &third]));
    cases.accept("a gateway replaced twice at once", founded.with(&[&stolen, &second, &rival]));
    let early = sign(ada, &[last], replace(one, "gauge-9", &mesh.gateway));
    cases.refuse("cannot-replace", "a member replaced", founded.with(&[&early]));
}

fn add_doubts(founded: &Founded, cases: &mut Cases) {
    let Founded { mesh, ada, bob, records } = founded;
    let (last, recovery) = (&records[records.len() - 1], mesh.recovery.signer());
    let mut seats = vec![
        Seat { id: ada.id(), role: Role::Analyst, admin: true },
        Seat { id: mesh.gateway.id(), role: Role::Gateway, admin: false },
    ];
    seats.sort_by_key(|seat| seat.id);
    let restatement = Deed::Restate { seats, trusted: Vec::new() };
    let restated = sign(&recovery, &[last], restatement.clone());
    let minted = sign(ada, &[&restated], Deed::Generation { key: SealingKey::from_seed(&[9; 32]) });
    let [ada_out, gateway_out] = [ada, &mesh.gateway].map(|machine| sign(bob, &[last], remove(machine)));
    let parents = Heads::new([minted.id(), ada_out.id()]);
    let kept =
        Record::sign_hidden(&recovery, parents, admit(ada, Role::Analyst, "ada")).expect("a small record");
    cases.accept(
        "a gateway's removal that a restatement had not seen",
        founded.with(&[&restated, &minted, &gateway_out]),
    );
    cases.accept("an analyst's, which suspends it", founded.with(&[&restated, &minted, &ada_out]));
    cases.accept("that analyst kept", founded.with(&[&restated, &minted, &ada_out, &kept]));
    let wary = Record::sign_wary(&recovery, Heads::new([last.id()]), restatement).expect("a small record");
    cases.accept(
        "a gateway's, which suspends it under a wary restatement",
        founded.with(&[&wary, &gateway_out]),
    );
}
