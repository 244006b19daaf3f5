//! Targets whose input only chooses among valid things, so that nearly all of it gets past the decoders.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use blindmesh_reader::fuzz::LifeBatch;
use blindmesh_roster::{Address, Deed, Profile, Record, Request, Role, Roster, Seat, Tip, Trust};
use blindmesh_seal::{Dot, EraId, Heads, Label, LabelVersion, MAX_POSITION, MachineId, ObjectId, Signer};
use blindmesh_store::files;
use minicbor::bytes::ByteArray;

use super::numbers::EXTREMES;
use super::samples::FORGED;
use super::{Input, pick};
use crate::{ADMIN, ARCHIVES, CAST, GATEWAY, Ring, STRANGER};

const MOST_RECORDS: usize = 12;

static RECOVERY: LazyLock<Signer> = LazyLock::new(|| CAST.recovery.signer());

/// The cast's roster, as the first release would have signed it. Only such a mesh takes records of both versions.
static FIRST_RELEASE: LazyLock<Roster> = LazyLock::new(|| {
    let mut records = Vec::<Record>::new();
    for record in CAST.roster.records() {
        let signer = if record.author() == RECOVERY.id() { &RECOVERY } else { &CAST.signers[ADMIN] };
        let parents = Heads::new(records.last().map(Record::id));
        records.push(Record::sign_version_1(signer, parents, record.deed().clone()).unwrap());
    }
    Roster::from_records(CAST.roster.mesh(), records.iter().map(|record| &record.bytes()[..])).unwrap()
});

/// Bytes that are as good as any to start from.
pub fn seeds() -> Vec<Vec<u8>> {
    let bytes = |seed: u8| {
        let mut bytes = vec![0; 16 + usize::from(seed) * 4];
        blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
        bytes
    };
    (0..16).map(bytes).collect()
}

/// A small number, or one at which something may overflow.
fn number(input: &mut Input) -> u64 {
    match input.byte() {
        small @ 0..128 => small.into(),
        choice => *pick(&EXTREMES, choice),
    }
}

/// Deeds of every kind, in every layout, on any past. They must give one roster in whatever order they come.
pub fn sequels(input: &[u8]) -> bool {
    let (mut roster, mut taken) = (FIRST_RELEASE.clone(), Vec::new());
    for &[kind, how, past, whom, other] in input.as_chunks().0.iter().take(MOST_RECORDS) {
        let ids = Vec::from_iter(roster.ids().skip(1));
        let parents = if past < 128 { roster.heads().clone() } else { Heads::new([*pick(&ids, past)]) };
        let signer = *pick(&[&CAST.signers[ADMIN], &CAST.signers[STRANGER], &RECOVERY], how >> 2);
        let sign = pick(&[Record::sign, Record::sign, Record::sign_version_1, Record::sign_hidden], how);
        let record = sign(signer, parents, deed(kind, whom, other)).unwrap();
        if roster.merge(&[record.bytes().clone()], true) == Ok(1) {
            taken.push(record);
        }
    }
    let (mut other, mut waiting) = (FIRST_RELEASE.clone(), taken.clone());
    while let Some(last) = waiting.iter().rposition(|record| other.knows(&record.parents())) {
        other.merge(&[waiting.remove(last).bytes().clone()], true).expect("it was taken in another order");
    }
    assert_eq!(consequences(&roster), consequences(&other));
    !taken.is_empty()
}

fn deed(kind: u8, whom: u8, other: u8) -> Deed {
    let (machine, second) = (pick(&CAST.signers, whom).id(), pick(&CAST.signers, other).id());
    let tips = vec![Tip { start: 0, end: 1 + u64::from(other % 2), id: FORGED.batch.id() }];
    let (trusted, objects) = (vec![Trust { machine, tips: tips.into() }], vec![ObjectId::of(&[other % 2])]);
    let admit = |admin, profile| Deed::Admit { admin, machines: vec![profile] };
    let as_gateway =
        Profile { id: machine, consent: None, ..pick(&CAST.requests[GATEWAY..], other).profile() };
    match kind % 13 {
        0 => admit(other.is_multiple_of(2), pick(&CAST.requests, whom).profile()),
        1 => admit(false, as_gateway),
        2 => admit(false, Profile { replaces: Some(second.into()), ..as_gateway }),
        3 => admit(true, second_key()),
        4 => Deed::Remove { targets: trusted },
        5 => Deed::Restate { seats: seats(other), trusted },
        6 => Deed::Generation { key: CAST.recovery.sealing_key() },
        7 => Deed::Vouch { trusted },
        8 => Deed::Retract { objects: objects.into(), places: None },
        9 => Deed::Restore { objects: objects.into() },
        10 => Deed::Settle { machines: vec![machine], parted: Some(vec![machine]), choice: None },
        11 => Deed::Allow { producers: vec![machine], monthly_bytes: *pick(&EXTREMES, other) },
        _ => Deed::Date { runs: trusted },
    }
}

/// The stranger's key, as an analyst's.
fn second_key() -> Profile {
    let (key, sealing_key) = (CAST.signers[STRANGER].key(), Some(CAST.recovery.sealing_key()));
    Request::new(key, Role::Analyst, "second", None, None, sealing_key).unwrap().profile()
}

/// Those of the cast whose bits are set.
fn seats(bits: u8) -> Vec<Seat> {
    let seat = |who: usize| Seat {
        id: CAST.signers[who].id(),
        role: CAST.requests[who].role(),
        admin: who == ADMIN,
    };
    let mut seats: Vec<_> = (ADMIN..STRANGER).filter(|who| bits >> who & 1 == 1).map(seat).collect();
    seats.sort_by_key(|seat| seat.id);
    seats
}

/// What nodes, reads and admins' commands ask of a roster.
fn consequences(roster: &Roster) -> String {
    let admins = [ADMIN, STRANGER].map(|who| CAST.signers[who].id());
    let of_machine = |id: MachineId| {
        _ = (roster.proof_for(id), roster.runs_of_predecessors(id), roster.plan_removal(id, &admins, &[]));
        let place = (roster.standing(id), roster.machine(id), roster.station_of(id));
        (place, roster.trusted(id), roster.allowance(id), roster.rests_on_former_admins(id))
    };
    let machines = Vec::from_iter(CAST.signers[..=crate::STRANGER].iter().map(Signer::id).map(of_machine));
    _ = roster.plan_restatement(admins[0], &admins[1..], &[]);
    let objects = (Vec::from_iter(roster.retracted()), roster.undecided());
    let keys = roster.current_generation();
    format!("{machines:?} {objects:?} {keys:?} {:?}", roster.deeds_of(&admins))
}

/// A label of version 2, with any of its fields.
pub fn label(input: &[u8]) -> bool {
    let mut input = Input(input);
    let mut flags = u64::from(u16::from_le_bytes([input.byte(), input.byte()]) % 1024);
    // These come only with a part.
    if flags & (16 | 128 | 256) != 0 {
        flags |= 2;
    }
    let (offset, size, time) = (number(&mut input) >> 2, number(&mut input) >> 20, number(&mut input));
    let (time, mark) = (&time.to_le_bytes()[..6], &input.number().to_le_bytes()[..]);
    let &(algorithm, checksum_bytes) = pick(&[(1, 4), (2, 4), (3, 8), (4, 20), (5, 32)], input.byte());
    let before = if offset > 0 { mark } else { &[] };
    let fields = [
        (512, time.to_vec()),
        (1, b"\x08text/csv".to_vec()),
        (2, [mark, &varint(offset), before, mark].concat()),
        (256, mark.to_vec()),
        (4, vec![7; 16]),
        (8, varint(size)),
        (32, [vec![algorithm], vec![7; checksum_bytes]].concat()),
        (64, vec![1, 1, b'a', 1, input.byte() % 128]),
    ];
    let present = fields.into_iter().filter(|(flag, _)| flags & flag != 0).flat_map(|(_, bytes)| bytes);
    let name = String::from_utf8_lossy(input.0).replace(char::is_control, "") + "x";
    let bytes = [varint(flags), time.to_vec(), present.collect(), name.into()].concat();
    Label::parse(LabelVersion::Two, &bytes).is_ok()
}

fn varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 128 {
        bytes.push(number as u8 | 128);
        number >>= 7;
    }
    bytes.push(number as u8);
    bytes
}

/// A producer's capsules and batches, as a thief could sign them: any dots, links, eras and positions.
pub fn lives(input: &[u8]) -> bool {
    let batch = |bytes: &[u8; 8]| {
        let [life, era, first, link, count, named, end, how] = *bytes;
        let dot =
            Dot { life: (named % 8).into(), end: *pick(&[0, 1, 9, u32::MAX], end), is_heard: how & 1 == 1 };
        let (first, count) = (number(&mut Input(&[first])).min(MAX_POSITION - 256), u32::from(count.max(1)));
        LifeBatch {
            life: (life % 8).into(),
            after: vec![dot; usize::from(how >> 1) % 3],
            era: EraId { number: (era % 3).into(), tag: 0 },
            positions: first..first + u64::from(count),
            end: u32::from(link) * 255 + count,
        }
    };
    blindmesh_reader::fuzz::prove(&Vec::from_iter(input.as_chunks().0.iter().take(32).map(batch)));
    input.len() >= 8
}

/// What a gateway with a backlog finds in its small files as it starts. It must then get through a sync.
pub fn gateway(input: &[u8]) -> bool {
    let mut input = Input(input);
    let mut ring = Ring::of(ARCHIVES[..3].iter().copied().chain([GATEWAY]), |_| {});
    ring.offline = Some(GATEWAY);
    ring.lines().into_iter().filter(|line| line.0 == GATEWAY).for_each(|line| ring.hang_up(line));
    (0..3).for_each(|_| _ = ring.save_quietly(GATEWAY));
    let (which, waiting) = (input.byte(), ring.engine(GATEWAY).letter(&[]).waiting);
    let [a, b, c, d] = [(); 4].map(|()| number(&mut input));
    let ([short, other], archive) = ([a, b].map(|n| n.min(u32::MAX.into())), CAST.signers[ARCHIVES[0]].id());
    let [near, next] = [a, b].map(|n| waiting.start.wrapping_add(n));
    let (name, contents) = match which % 4 {
        0 => {
            let heard = (((other, short), c), short, true);
            ("eras", minicbor::to_vec(((((short, other), heard), d), None::<u8>, c)))
        }
        1 => ("referral", minicbor::to_vec(([archive], short, archive))),
        2 => ("witnesses", minicbor::to_vec((c, turns(d, other)))),
        _ => {
            let closed = (near, FORGED.batch.id(), Some((next, [c], d)));
            let ranges = [closed, (next.wrapping_add(c), FORGED.batch.id(), None)];
            ("ranges", minicbor::to_vec((ranges, None::<u8>)))
        }
    };
    files::save(ring.disk(GATEWAY), name, &contents.unwrap()).unwrap();
    ring.offline = None;
    ring.restart(GATEWAY);
    ring.save(GATEWAY);
    ring.run_for(Duration::from_secs(3));
    true
}

/// A schedule in which every archive has this turn.
fn turns(due: u64, wait: u64) -> BTreeMap<ByteArray<16>, (u64, u64)> {
    let turn = |address: &Address| {
        let hash = blake3::hash(&[address.archive.as_bytes(), address.host_and_port.as_bytes()].concat());
        ((*hash.as_bytes().first_chunk().unwrap()).into(), (due, wait))
    };
    CAST.roster.addresses().iter().map(turn).collect()
}
