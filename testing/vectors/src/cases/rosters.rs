//! Histories of records of version 1, and the lines of text that carry requests and tickets.

use blindmesh_roster::{Deed, Profile, Record, Request, Role, Roster, Seat, Ticket, Tip, Trust};
use blindmesh_seal::{BatchId, Domain, Heads, ObjectId, SealingKey, Signature, Signer};
use hex::encode as hex;
use serde_json::{Value, json};

use super::{Cases, Mesh, OTHER_MESH, flipped, lengthened, patched, resigned};

const TIP: Tip = Tip { start: 100, end: 200, id: BatchId::from_bytes([0x33; 32]) };

/// A mesh with two admins, a gateway, an archive and a generation, and what may be signed on top of it.
pub(super) struct Founded {
    pub mesh: Mesh,
    pub ada: Signer,
    pub bob: Signer,
    pub records: Vec<Record>,
}

impl Founded {
    pub fn new() -> Self {
        let mut mesh = Mesh::new();
        let (ada, bob, archive, recovery) =
            (mesh.machine(), mesh.machine(), mesh.machine(), mesh.recovery.signer());
        let deeds = [
            (&recovery, Deed::Found { recovery: mesh.recovery.sealing_key() }),
            (&recovery, admit(&ada, Role::Analyst, "ada")),
            (&ada, admit(&bob, Role::Analyst, "bob")),
            (&ada, admit(&mesh.gateway, Role::Gateway, "gauge-7")),
            (&ada, admit(&archive, Role::Archive, "cellar")),
            (&ada, Deed::Generation { key: mesh.generation.sealing_key() }),
        ];
        let mut records: Vec<Record> = Vec::new();
        for (author, deed) in deeds {
            records.push(sign(author, records.last(), deed));
        }
        Self { mesh, ada, bob, records }
    }

    /// A record whose author has seen the founding records, and no others.
    fn next(&self, author: &Signer, deed: Deed) -> Record {
        sign(author, self.records.last(), deed)
    }

    pub fn roster(&self) -> Roster {
        Roster::from_records(self.mesh.id, self.records.iter().map(|record| &record.bytes()[..]))
            .expect("founded")
    }

    pub fn with(&self, more: &[&Record]) -> Value {
        self.with_bytes(more.iter().map(|record| record.bytes().to_vec()))
    }

    fn with_bytes(&self, more: impl IntoIterator<Item = Vec<u8>>) -> Value {
        let records = self.records.iter().map(|record| hex(record.bytes())).chain(more.into_iter().map(hex));
        json!({ "records": records.collect::<Value>() })
    }
}

fn sign<'a>(author: &Signer, parents: impl IntoIterator<Item = &'a Record>, deed: Deed) -> Record {
    Record::sign_version_1(author, Heads::new(parents.into_iter().map(Record::id)), deed)
        .expect("a small record")
}

pub(super) fn request(machine: &Signer, role: Role, name: &str) -> Request {
    let sealing_key = role.reads().then(|| SealingKey::from_seed(&machine.key().to_seed()));
    let (address, site) = (role == Role::Archive).then_some(("192.0.2.1:7400", "north")).unzip();
    Request::new(machine.key(), role, name, address, site, sealing_key).expect("a valid request")
}

pub(super) fn admit(machine: &Signer, role: Role, name: &str) -> Deed {
    Deed::Admit { admin: role == Role::Analyst, machines: vec![request(machine, role, name).profile()] }
}

pub(super) fn remove(machine: &Signer) -> Deed {
    Deed::Remove { targets: vec![Trust { machine: machine.id(), tips: [TIP].into() }] }
}

pub(super) fn rosters() -> Cases {
    let mut founded = Founded::new();
    let newcomers = [(); 2].map(|()| founded.mesh.machine());
    let mut cases = Cases::new(json!({ "mesh": founded.mesh.id }));
    add_histories(&founded, &newcomers, &mut cases);
    add_overreach(&founded, &newcomers[0], &mut cases);
    add_damage(&founded, &mut cases);
    add_oddities(&founded, &newcomers[0], &mut cases);
    cases
}

fn add_histories(founded: &Founded, [one, other]: &[Signer; 2], cases: &mut Cases) {
    let Founded { mesh, ada, bob, .. } = founded;
    let (bob_out, ada_out) = (founded.next(ada, remove(bob)), founded.next(bob, remove(ada)));
    let generation = sign(ada, [&bob_out], Deed::Generation { key: SealingKey::from_seed(&[9; 32]) });
    let by_bob = founded.next(bob, admit(one, Role::Gateway, "gauge-8"));
    let by_ada = founded.next(ada, admit(other, Role::Gateway, "gauge-8"));
    let mut seats = vec![
        Seat { id: ada.id(), role: Role::Analyst, admin: true },
        Seat { id: mesh.gateway.id(), role: Role::Gateway, admin: false },
    ];
    seats.sort_by_key(|seat| seat.id);
    let restated =
        sign(&mesh.recovery.signer(), [&bob_out, &ada_out], Deed::Restate { seats, trusted: vec![] });
    let later = Tip { start: 200, end: 300, id: BatchId::from_bytes([0x44; 32]) };
    let vouch = sign(
        ada,
        [&bob_out],
        Deed::Vouch { trusted: vec![Trust { machine: bob.id(), tips: [later].into() }] },
    );
    let objects = [0x55, 0x66].map(|byte| ObjectId::from_bytes([byte; 32]));
    let retract = founded.next(ada, Deed::Retract { objects: objects.into(), places: None });
    let restore = sign(bob, [&retract], Deed::Restore { objects: objects[..1].into() });

    cases.accept("as founded", founded.with(&[]));
    cases
        .accept("a removal, a new generation and a vouching", founded.with(&[&bob_out, &generation, &vouch]));
    cases.accept("an admission that its author's removal had not seen", founded.with(&[&bob_out, &by_bob]));
    cases.accept("one name given twice at once", founded.with(&[&by_bob, &by_ada]));
    cases.accept("admins who remove each other", founded.with(&[&bob_out, &generation, &ada_out]));
    cases.accept("a restatement after that", founded.with(&[&bob_out, &ada_out, &restated]));
    cases.accept("two retractions, one undone", founded.with(&[&retract, &restore]));
    let restorer_out = sign(ada, [&restore], remove(bob));
    cases.accept(
        "a restoration outlasts a removal of version 1",
        founded.with(&[&retract, &restore, &restorer_out]),
    );
    let remover_out = sign(&mesh.recovery.signer(), [&vouch], remove(ada));
    cases.accept("so does a vouching", founded.with(&[&bob_out, &vouch, &remover_out]));
}

fn add_overreach(founded: &Founded, stranger: &Signer, cases: &mut Cases) {
    let Founded { mesh, ada, bob, .. } = founded;
    let bob_out = founded.next(ada, remove(bob));
    let altered = |role, change: fn(Profile) -> Profile| Deed::Admit {
        admin: false,
        machines: vec![change(request(stranger, role, "new").profile())],
    };
    let swapped =
        altered(Role::Analyst, |p| Profile { sealing_key: Some(SealingKey::from_seed(&[9; 32])), ..p });
    let climbing = altered(Role::Gateway, |profile| Profile { name: "../gauge-7".into(), ..profile });
    for (reason, name, author, deed) in [
        ("not-admin", "a stranger admits itself", stranger, admit(stranger, Role::Gateway, "new")),
        ("not-admin", "a gateway removes an admin", &mesh.gateway, remove(ada)),
        ("not-admin", "an admin that has seen its own removal", bob, remove(ada)),
        ("not-recovery-key", "an admin restates", ada, Deed::Restate { seats: vec![], trusted: vec![] }),
        ("barred", "a removed key is admitted again", ada, admit(bob, Role::Analyst, "bob-2")),
        ("unknown-machine", "a stranger is removed", ada, remove(stranger)),
        ("malformed", "an admin puts its own sealing key under another's id", ada, swapped),
        ("bad-name", "a machine's name that climbs out of a folder", ada, climbing),
    ] {
        cases.refuse(reason, name, founded.with(&[&bob_out, &sign(author, [&bob_out], deed)]));
    }
    let usurper = sign(stranger, None, Deed::Found { recovery: mesh.recovery.sealing_key() });
    cases.refuse("not-recovery-key", "founded by another key", json!({ "records": [hex(usurper.bytes())] }));
    cases.refuse(
        "missing-parent",
        "a record without its past",
        founded.with(&[&sign(ada, [&bob_out], remove(bob))]),
    );
}

fn add_damage(founded: &Founded, cases: &mut Cases) {
    let good = founded.next(&founded.ada, remove(&founded.bob)).bytes().to_vec();
    let resign = |bytes: Vec<u8>| resigned(&founded.ada, Domain::Record, &bytes);
    for (reason, name, bytes) in [
        ("bad-signature", "an altered record", flipped(&good, good.len() - 65)),
        ("unknown-version", "version 3", resign(patched(&good, 0, &[3]))),
        ("malformed", "a byte after the CBOR", resign(lengthened(&good))),
    ] {
        cases.refuse(reason, name, founded.with_bytes([bytes]));
    }
    let founding = hex(founded.records[0].bytes());
    cases.refuse("bad-signature", "in another mesh", json!({ "mesh": OTHER_MESH, "records": [founding] }));
}

/// No honest admin signs these, but nodes take them. A reader that did not would lose all later records.
fn add_oddities(founded: &Founded, newcomer: &Signer, cases: &mut Cases) {
    let profile = request(newcomer, Role::Gateway, "new").profile();
    let consent = Some(Box::new(Signature::from_bytes([9; Signature::BYTES])));
    for (name, profile) in [
        ("a gateway's consent, which is not checked", Profile { consent, ..profile.clone() }),
        ("a port with a sign", Profile { address: Some("192.0.2.1:+7400".into()), ..profile }),
    ] {
        let record = founded.next(&founded.ada, Deed::Admit { admin: false, machines: vec![profile] });
        cases.accept(name, founded.with(&[&record]));
    }
}

pub(super) fn lines() -> Cases {
    let founded = Founded::new();
    let roster = founded.roster();
    let Founded { mut mesh, ada, bob, .. } = founded;
    let generation = roster.current_generation().expect("minted");
    let bob_key = SealingKey::from_seed(&bob.key().to_seed());
    let [ticket, forged] = [&ada, &mesh.gateway].map(|author| {
        let to = (bob.id(), &bob_key);
        let envelope =
            mesh.generation.seal_envelope(author, roster.heads(), generation, to, &mut mesh.entropy);
        Ticket { roster: roster.clone(), envelopes: vec![envelope] }.to_string()
    });
    let line = request(&mesh.gateway, Role::Gateway, "gauge-7").to_string();
    let mistyped = format!("{}_{}", &line[..40], &line[41..]);

    let mut cases = Cases::new(json!({}));
    cases.accept("a request", json!({ "request": line }));
    cases.accept("a ticket", json!({ "ticket": ticket }));
    cases.refuse("damaged", "a request cut short", json!({ "request": line[..line.len() - 4] }));
    cases.refuse("damaged", "a request mistyped", json!({ "request": mistyped }));
    cases.refuse("damaged", "a request given as a ticket", json!({ "ticket": line }));
    cases.refuse("damaged", "a ticket with an envelope from a gateway", json!({ "ticket": forged }));
    cases
}
