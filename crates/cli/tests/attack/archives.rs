//! A hostile archive, at its own address. Gateways, analysts and other archives all come to it.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::thread;
use std::time::Duration;

use blindmesh_attack::Thief;
use blindmesh_lab::harness::{PATIENCE, files_under, noise_bytes, wait_within};
use blindmesh_roster::{FirstList, Role as Kind, Roster};
use blindmesh_seal::{
    BatchId, Domain, Heads, MAX_POSITION, MachineId, MachineKey, ObjectId, RecordId, Signer,
};
use blindmesh_sync::limits::{RUNS_PER_LIST, RUNS_PER_PRODUCER};
use blindmesh_sync::wire::{
    self, Contents, Lane, Piece, ProducerRuns, RelayedReport, Report, Response, Summary,
};
use blindmesh_sync::{Answer, Fault, Faults, Keyed, Nonce, Query, Receipt, Reply};
use bytes::Bytes;

use crate::*;

const ABSENT_ARCHIVES: usize = 48;

/// Whoever has seized `archive-0`.
struct Lair {
    key: MachineKey,
    roster: Roster,
    listener: TcpListener,
}

impl Lair {
    fn seize(fleet: &Fleet) -> Self {
        let archive = &fleet["archive-0"];
        archive.stop();
        let listener = TcpListener::bind(archive.address().unwrap()).unwrap();
        listener.set_nonblocking(true).unwrap();
        Self { key: key_of(archive), roster: roster_of(&fleet["analyst-0"]), listener }
    }

    /// Waits for one machine to dial, and hangs up on the others.
    fn catch(&self, victim: &Node) -> Intruder {
        let (id, mut caught) = (key_of(victim).id(), None);
        wait_until("the victim to dial", || {
            let callers = self.listener.incoming().map_while(Result::ok);
            let mut greeted =
                callers.filter_map(|socket| Intruder::answer(&self.key, socket, &self.roster).ok());
            caught = greeted.find(|line| line.victim == id);
            if caught.is_none() {
                victim.command(["sync", "--timeout", "20ms"]).output()?;
            }
            Ok(caught.is_some())
        })
        .unwrap();
        caught.unwrap()
    }

    /// Has a stopped analyst `get` a name. We tell it that we have nothing, and nor has any archive that it asks
    /// after through us. Then something else happens.
    fn deny_all(&self, analyst: &Node, name: &str, then: impl FnOnce() + Send) -> Output {
        self.claim_and_deny(Vec::new(), analyst, name, then)
    }

    /// The same, but we claim these runs, and hand none of them over.
    fn claim_and_deny(
        &self,
        changes: Vec<ProducerRuns>,
        analyst: &Node,
        name: &str,
        then: impl FnOnce() + Send,
    ) -> Output {
        self.claim_and_answer(changes, analyst, name, then, denial)
    }

    fn claim_and_answer(
        &self,
        changes: Vec<ProducerRuns>,
        analyst: &Node,
        name: &str,
        then: impl FnOnce() + Send,
        answer: impl Fn(Query) -> Reply,
    ) -> Output {
        let (id, mut then) = (key_of(analyst).id(), Some(then));
        let mut get = analyst.plain_command(["get", name]);
        let get = get.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut line = wait_within(PATIENCE, "the analyst to dial", || {
            let callers = self.listener.incoming().map_while(Result::ok);
            let greet = |socket| Intruder::answer(&self.key, socket, &self.roster).ok();
            Ok(callers.filter_map(greet).find(|line| line.victim == id))
        })
        .unwrap();
        _ = line.say(Message::Have { changes, fresh: true, of: None });
        let heads = self.roster.heads();
        let FirstList::Signed(first) = self.roster.first_list() else { panic!("the mesh has a list") };
        let stage = wire::Stage { completed: Some(first), ..Default::default() };
        // Each answer, and whether it is to a roll call. We say that we are sure, and have nothing new.
        let answer_to = |heard| match heard {
            Message::Query { number, query } | Message::PassOn { number, query, .. } => {
                Some((Message::Reply { number, reply: answer(query) }, false))
            }
            Message::Call { call, .. } | Message::PassCall { call, .. } => {
                let (heads, differing, stage) = (heads.clone(), Vec::new(), stage.clone());
                let response = Response {
                    start_number: 1,
                    is_sure: true,
                    heads,
                    is_kept: true,
                    differing,
                    stage,
                    consulted: 0,
                };
                Some((
                    Message::Called { nonce: call.nonce, piece: Piece::Response(response.into(), None) },
                    true,
                ))
            }
            _ => None,
        };
        thread::scope(|scope| {
            while let Ok((answer, is_roll_call)) = line.hear(answer_to) {
                _ = line.say(answer);
                then.take_if(|_| is_roll_call).map(|then| scope.spawn(then));
            }
        });
        get.wait_with_output().unwrap()
    }

    fn signer(&self) -> Signer {
        Signer::new(self.key.clone(), self.roster.mesh())
    }
}

fn denial(query: Query) -> Reply {
    let Query::Runs(asked, _) = query else { return Reply::Missing };
    let runs = asked.into_iter().map(|producer| ProducerRuns { producer, runs: Vec::new() }).collect();
    Reply::Runs { runs, is_indexing: false, signed: None, unkeyed: None }
}

/// Each may end with the victim hanging up.
type Flood = fn(&mut Intruder, &Roster) -> io::Result<()>;

const FLOODS: [Flood; 5] =
    [frames_that_swell, questions_without_listening, parcels_that_never_end, huge_lists, huge_hearsay];

/// An empty string takes one byte on the wire.
fn frames_that_swell(line: &mut Intruder, _: &Roster) -> io::Result<()> {
    let keyed =
        Keyed { capsule: Bytes::new(), rewraps: vec![Bytes::new(); 16_000], reseal: None, handout: None };
    line.say(Message::Reply { number: 0, reply: Reply::Capsules(vec![keyed; 64]) })
}

fn questions_without_listening(line: &mut Intruder, _: &Roster) -> io::Result<()> {
    let heads = Heads::new([RecordId::from_bytes(id_bytes(0))]);
    line.say(Message::Records { records: Vec::new(), heads: Some(heads) })?;
    line.write(&frames(vec![Message::KnownRecords(Vec::new()); 200_000]))
}

/// What was cut short is kept for its producer, of whom any number can be made up.
fn parcels_that_never_end(line: &mut Intruder, _: &Roster) -> io::Result<()> {
    (0..2_000).try_for_each(|lot| {
        let mut out = Vec::new();
        for n in lot * 1_000..(lot + 1) * 1_000_u64 {
            let mut producer = [0; 32];
            producer[..8].copy_from_slice(&n.to_be_bytes());
            let (contents, producer) =
                (Contents::Small { first: 0, size: 2 }, Some(MachineId::from_bytes(producer)));
            wire::put_message(
                &mut out,
                &Message::Offer {
                    lane: Lane::Bulk,
                    contents,
                    offset: 0,
                    producer,
                    priority: Default::default(),
                },
            );
            wire::put_data(&mut out, Lane::Bulk, &[0]);
        }
        line.write(&out)
    })
}

/// The largest have-list there is, for itself and for every archive that the victim asks after.
fn huge_lists(line: &mut Intruder, roster: &Roster) -> io::Result<()> {
    let of = |n| ProducerRuns { producer: MachineId::from_bytes(id_bytes(n)), runs: vec![made_up(0, 1, 0)] };
    let list: Vec<_> = (0..RUNS_PER_LIST as u64).map(of).collect();
    let mut probed = BTreeSet::from([None]);
    while probed.len() <= ABSENT_ARCHIVES && roster.member(line.victim).unwrap().role != Kind::Gateway {
        probed.insert(Some(
            line.hear(|heard| if let Message::Probe { archive, .. } = heard { Some(archive) } else { None })?,
        ));
    }
    for of in probed {
        let have = |lot: &[ProducerRuns]| Message::Have { changes: lot.to_vec(), fresh: false, of };
        line.write(&frames(list.chunks(8_192).map(have)))?;
    }
    Ok(())
}

/// Every dark archive is said to have had all that a list can hold, which its hearer then passes on.
fn huge_hearsay(line: &mut Intruder, roster: &Roster) -> io::Result<()> {
    let runs: Vec<_> = (0..RUNS_PER_PRODUCER as u64).map(|n| made_up(2 * n, 2 * n + 1, n)).collect();
    let absent = || roster.members().filter(|machine| machine.name.as_str().starts_with("absent"));
    let (archives, gateways): (Vec<_>, Vec<_>) = absent().partition(|it| it.role == Kind::Archive);
    for (archive, gateway) in archives.iter().flat_map(|it| gateways.iter().map(|of| (it.id, of.id))) {
        let runs = vec![ProducerRuns { producer: gateway, runs: runs.clone() }];
        line.say(Message::Stranded { archive, runs, witness: None })?;
    }
    Ok(())
}

/// A mesh of four archives, in whose roster there are also many machines that are switched off.
fn mesh_with_absentees() -> Fleet {
    let fleet = Fleet::running(BINARY, 1, 4, 1).unwrap();
    let (admin, mut roster) = (&fleet["analyst-0"], roster_of(&fleet["analyst-0"]));
    let mut requests = requests(Kind::Archive, &keys(ABSENT_ARCHIVES));
    requests.extend(crate::requests(Kind::Gateway, &keys(32)));
    let admissions = roster.admit(&signer_of(admin), &requests, false).unwrap();
    let mut line = Intruder::dial(&key_of(admin), &fleet["archive-1"]).unwrap();
    line.hand_over(&admissions).and_then(|()| line.settle()).unwrap();
    fleet.converge().unwrap();
    wait_until("the roster's copy", || Ok(roster_of(admin).heads() == roster.heads())).unwrap();
    fleet
}

fn flood(fleet: &Fleet, lair: &Lair, victim: &str) {
    for flood in FLOODS {
        let mut line = lair.catch(&fleet[victim]);
        _ = flood(&mut line, &lair.roster).and_then(|()| line.settle());
        assert_within_bounds(fleet);
    }
}

fn stop_honest_archives(fleet: &Fleet) {
    fleet.of(Role::Archive).skip(1).for_each(|archive| _ = archive.stop());
}

fn start_honest_archives(fleet: &Fleet) {
    fleet.of(Role::Archive).skip(1).for_each(|archive| archive.start().unwrap());
}

#[test]
fn its_floods_take_bounded_memory_on_a_gateway() {
    let fleet = mesh_with_absentees();
    let lair = Lair::seize(&fleet);
    stop_honest_archives(&fleet);
    flood(&fleet, &lair, "gateway-0");
    start_honest_archives(&fleet);
    assert_unharmed_though_unsure(&fleet);
}

#[test]
fn a_gateway_hangs_up_on_talk_that_only_spends_its_budget() {
    let fleet = Fleet::running(BINARY, 1, 4, 1).unwrap();
    let lair = Lair::seize(&fleet);
    stop_honest_archives(&fleet);
    let names = Message::Unreachable(vec![lair.key.id(); 1_000]);
    for (talk, times) in [(names, 32), (Message::Progress(0), 200_000)] {
        let mut line = lair.catch(&fleet["gateway-0"]);
        assert!(line.write(&frames(vec![talk; times])).and_then(|()| line.settle()).is_err());
    }
    start_honest_archives(&fleet);
    assert_unharmed_though_unsure(&fleet);
}

#[test]
fn its_floods_take_bounded_memory_on_an_analyst() {
    let fleet = mesh_with_absentees();
    let lair = Lair::seize(&fleet);
    flood(&fleet, &lair, "analyst-0");
    assert_unharmed(&fleet);
}

#[test]
fn its_floods_take_bounded_memory_on_an_archive() {
    let fleet = mesh_with_absentees();
    let lair = Lair::seize(&fleet);
    flood(&fleet, &lair, "archive-1");
    assert_unharmed(&fleet);
}

#[test]
fn the_lists_of_many_hostile_archives_share_one_bound_on_memory() {
    let fleet = mesh_with_absentees();
    let (admin, victim, liars) = (&fleet["analyst-0"], &fleet["archive-1"], keys(12));
    let mut roster = roster_of(admin);
    let admissions = roster.admit(&signer_of(admin), &requests(Kind::Archive, &liars), false).unwrap();
    let mut line = Intruder::dial(&key_of(admin), victim).unwrap();
    line.hand_over(&admissions).and_then(|()| line.settle()).unwrap();

    let of = |n| ProducerRuns { producer: MachineId::from_bytes(id_bytes(n)), runs: vec![made_up(0, 1, 0)] };
    let list: Vec<_> = (0..RUNS_PER_LIST as u64).map(of).collect();
    let lie = |line: &mut Intruder, of| {
        let have = |lot: &[ProducerRuns]| Message::Have { changes: lot.to_vec(), fresh: false, of };
        line.write(&frames(list.chunks(8_192).map(have))).and_then(|()| line.settle())
    };
    let probed = |heard| if let Message::Probe { archive, .. } = heard { Some(archive) } else { None };
    let mut lines = Vec::new();
    for key in &liars {
        let mut line = Intruder::dial_knowing(key, victim, roster.heads()).unwrap();
        _ = lie(&mut line, None).and_then(|()| {
            (0..4).try_for_each(|_| line.hear(probed).and_then(|archive| lie(&mut line, Some(archive))))
        });
        lines.push(line);
        assert_within_bounds(&fleet);
    }
    assert_unharmed(&fleet);
}

#[test]
fn a_storms_uploads_cost_an_empty_archive_none_of_the_long_lists_of_the_others() {
    const SIZE: usize = 256 << 10;
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let (admin, victim) = (&fleet["analyst-0"], &fleet["archive-1"]);
    let (others, gateways, mut roster) = (keys(27), keys(120), roster_of(admin));
    let mut all = requests(Kind::Archive, &others);
    all.extend(requests(Kind::Gateway, &gateways));
    let admissions = roster.admit(&signer_of(admin), &all, false).unwrap();
    let mut line = Intruder::dial(&key_of(admin), victim).unwrap();
    line.hand_over(&admissions).and_then(|()| line.settle()).unwrap();

    let mut upload = Vec::new();
    for lane in Lane::ALL {
        let contents = Contents::Small { first: 0, size: SIZE as u64 };
        wire::put_message(
            &mut upload,
            &Message::Offer { lane, contents, offset: 0, producer: None, priority: Default::default() },
        );
        vec![0; SIZE - 1].chunks(1 << 16).for_each(|chunk| wire::put_data(&mut upload, lane, chunk));
    }
    let send = |key, bytes: &[u8]| {
        let mut line = Intruder::dial_knowing(key, victim, roster.heads()).unwrap();
        _ = line.write(bytes).and_then(|()| line.settle());
        line
    };
    let _uploads = Vec::from_iter(gateways.iter().map(|key| send(key, &upload)));
    // A fleet of 420, each of whose logs has a few dozen holes.
    let runs = Vec::from_iter((0..24).map(|n| made_up(2 * n, 2 * n + 1, 0)));
    let of = |n| ProducerRuns { producer: MachineId::from_bytes(id_bytes(n)), runs: runs.clone() };
    let list = Vec::from_iter((0..420).map(of));
    let have = |lot: &[ProducerRuns]| Message::Have { changes: lot.to_vec(), fresh: false, of: None };
    let list = frames(list.chunks(100).map(have));
    let _lists = Vec::from_iter(others.iter().map(|key| send(key, &list)));

    let status = victim.json::<serde_json::Value>(&["status"]).unwrap();
    let claimed = status["archives"].as_array().unwrap().iter().map(|it| it["held"].as_u64().unwrap());
    assert_eq!(claimed.filter(|&objects| objects == 420 * 24).count(), others.len());
    assert_within_bounds(&fleet);
}

#[test]
fn it_cannot_write_to_a_laptops_disk_what_was_never_asked_for() {
    let fleet = Fleet::running(BINARY, 1, 4, 1).unwrap();
    let (lair, analyst) = (Lair::seize(&fleet), &fleet["analyst-0"]);
    let contents = Contents::Large { id: ObjectId::of(b""), size: 1 << 26 };
    let mut junk = frames([Message::Offer {
        lane: Lane::Bulk,
        contents,
        offset: 0,
        producer: None,
        priority: Default::default(),
    }]);
    (0..512).for_each(|_| wire::put_data(&mut junk, Lane::Bulk, &[1; 1 << 16]));
    let mut line = lair.catch(analyst);
    _ = line.write(&junk).and_then(|()| line.settle());
    assert!(blindmesh_lab::measure::disk_bytes(analyst.dir()) < 16 << 20);
    assert_unharmed(&fleet);
}

#[test]
fn claims_that_it_never_serves_do_not_keep_an_analyst_from_catching_up() {
    let fleet = Fleet::running(BINARY, 1, 4, 1).unwrap();
    let lair = Lair::seize(&fleet);
    let mut line = lair.catch(&fleet["analyst-0"]);
    // No archive may produce, so its own batch is declined, and what we decline is not held against it.
    let own = Thief::with_key(lair.signer(), &lair.roster).forge(0, None, 1).batch;
    let changes = vec![ProducerRuns { producer: own.producer(), runs: vec![made_up(0, MAX_POSITION, 0)] }];
    line.say(Message::Have { changes, fresh: true, of: None }).and_then(|()| line.settle()).unwrap();
    let mut answer = Vec::new();
    wire::put_batch(&mut answer, Lane::Bulk, own.bytes());
    thread::spawn(move || {
        while let Ok(number) =
            line.hear(|heard| if let Message::Want(it) = heard { Some(it.number) } else { None })
        {
            _ = line.write(&answer).and_then(|()| line.say(Message::Served(number)));
        }
    });
    assert_unharmed(&fleet);
}

fn signed(subject: &[u8], heads: &Heads) -> Vec<u8> {
    subject.iter().copied().chain(heads.iter().flat_map(|id| *id.as_bytes())).collect()
}

/// What an archive says to a challenge. A hostile one gets the others' by passing the challenge on.
fn answer(archive: &Signer, nonce: Nonce, heads: &Heads, list: Option<[u8; 32]>) -> Answer {
    let subject = [&nonce.0[..], &list.unwrap_or_default()].concat();
    let signature = archive.sign(Domain::Answer, &signed(&subject, heads));
    Answer { nonce, signer: archive.id(), heads: heads.clone(), signature, list }
}

fn receipt(named: &Signer, signer: &Signer, batch: BatchId, heads: &Heads) -> Receipt {
    let signature = signer.sign(Domain::Receipt, &signed(batch.as_bytes(), heads));
    Receipt {
        signer: u32::from_be_bytes(*named.id().as_bytes().first_chunk().unwrap()),
        signature: signature.into(),
        heads: None,
        life: None,
        unread: None,
    }
}

/// Plays the honest archive until the gateway has sent a batch.
fn host(line: &mut Intruder, archives: &[Signer], heads: &Heads) -> io::Result<BatchId> {
    let nonce =
        line.hear(|heard| if let Message::Visit { challenge, .. } = heard { challenge } else { None })?;
    let answers = archives.iter().map(|it| answer(it, nonce, heads, None).in_brief(heads)).collect();
    line.say(Message::Answers { answers, is_last: true })?;
    line.say(Message::Welcome { summary: Summary::default(), has_room: true })?;
    let mut listener = wire::Listener::default();
    loop {
        if let Some(batch) = listener.hear(archives[0].mesh(), &line.next_frame()?) {
            return Ok(batch.unwrap().id());
        }
    }
}

#[test]
fn forged_repeated_and_replayed_receipts_replicate_nothing() {
    let fleet = Fleet::running(BINARY, 1, 4, 1).unwrap();
    let (lair, gateway) = (Lair::seize(&fleet), &fleet["gateway-0"]);
    stop_honest_archives(&fleet);
    let (archives, heads) =
        (fleet.of(Role::Archive).map(|it| signer_of(it)).collect::<Vec<_>>(), lair.roster.heads());
    let saved = gateway.put("first.csv", b"0.98").unwrap();
    // A gateway that was kept waiting may have given up on the connection that we answer.
    let mut tries = (0..10).map(|_| lair.catch(gateway));
    let (batch, mut line) =
        tries.find_map(|mut line| Some((host(&mut line, &archives, heads).ok()?, line))).unwrap();

    let (me, earlier) = (&archives[0], BatchId::from_bytes(id_bytes(0)));
    let repeated = vec![receipt(me, me, batch, heads); 3];
    let forged = archives[1..].iter().map(|other| receipt(other, me, batch, heads)).collect();
    let replayed = archives[1..].iter().map(|other| receipt(other, other, earlier, heads)).collect();
    let batch = u64::from_be_bytes(*batch.as_bytes().first_chunk().unwrap());
    line.write(&frames([repeated, forged, replayed].map(|receipts| Message::Receipts { batch, receipts })))
        .unwrap();
    line.settle().unwrap();
    let status: serde_json::Value = gateway.json(&["status"]).unwrap();
    assert_eq!(status["counters"]["refused"]["bad_statement"], 6, "{status}");
    assert_eq!(status["objects"]["unreplicated"], 1);

    // It goes on holding the connection, and says no more.
    start_honest_archives(&fleet);
    assert_unharmed_though_unsure(&fleet);
    assert_eq!(fleet["analyst-0"].get(saved.id).unwrap(), b"0.98");
}

#[test]
fn only_a_fresh_heartbeat_that_an_archive_signed_itself_makes_it_live() {
    let fleet = Fleet::running(BINARY, 0, 2, 1).unwrap();
    let (lair, analyst, dead) = (Lair::seize(&fleet), &fleet["analyst-0"], signer_of(&fleet["archive-1"]));
    stop_honest_archives(&fleet);
    analyst.stop();
    analyst.start().unwrap();
    let (heads, list) = (lair.roster.heads(), Some(blake3::derive_key("blindmesh 1 have-list", &[])));
    let live_after = |heartbeat: &dyn Fn(Nonce) -> Answer| {
        let mut line = lair.catch(analyst);
        let nonce =
            line.hear(|heard| if let Message::Probe { nonce, .. } = heard { Some(nonce) } else { None });
        line.say(Message::Have { changes: Vec::new(), fresh: true, of: Some(dead.id()) }).unwrap();
        _ = line.say(Message::Answer(heartbeat(nonce.unwrap()))).and_then(|()| line.settle());
        let status: serde_json::Value = analyst.json(&["status"]).unwrap();
        status["archives"]
            .as_array()
            .unwrap()
            .iter()
            .any(|it| it["name"] == "archive-1" && it["live"] == true)
    };
    assert!(!live_after(&|_| answer(&dead, Nonce([0; 16]), heads, list)), "a replay counted");
    assert!(
        !live_after(&|nonce| Answer { nonce, ..answer(&dead, Nonce([0; 16]), heads, list) }),
        "a forgery counted"
    );
    assert!(!live_after(&|nonce| answer(&lair.signer(), nonce, heads, list)), "another's word counted");
    assert!(live_after(&|nonce| answer(&dead, nonce, heads, list)));
}

/// A mesh in which `gateway-0/level` is replicated, and its analyst has yet to hear of that.
fn mesh_with_news(archives: usize) -> Fleet {
    let fleet = Fleet::running(BINARY, 1, archives, 1).unwrap();
    fleet["analyst-0"].stop();
    fleet["gateway-0"].put_replicated("level", b"1.42").unwrap();
    fleet["gateway-0"].stop();
    fleet
}

#[test]
fn a_hostile_archive_cannot_answer_for_those_that_are_dark() {
    let fleet = mesh_with_news(4);
    let lair = Lair::seize(&fleet);
    stop_honest_archives(&fleet);
    let get = lair.deny_all(&fleet["analyst-0"], "gateway-0/level", || {});
    assert_eq!(get.status.code(), Some(3), "{get:?}");
    assert!(String::from_utf8_lossy(&get.stderr).contains("3 archives are dark"), "{get:?}");
}

#[test]
fn the_nearest_of_three_archives_does_not_decide_a_read_alone() {
    let fleet = mesh_with_news(3);
    // First, or one might dial the lair, and leave it waiting for a handshake.
    let honest = [&fleet["archive-1"], &fleet["archive-2"]];
    honest.iter().for_each(|archive| archive.pause());
    let lair = Lair::seize(&fleet);
    let get = lair.deny_all(&fleet["analyst-0"], "gateway-0/level", || {
        // That is how far away they are.
        thread::sleep(Duration::from_secs(1));
        honest.iter().for_each(|archive| archive.resume());
    });
    assert_eq!(get.stdout, b"1.42", "{get:?}");
}

#[test]
fn a_made_up_tip_at_a_position_that_all_archives_have_stops_no_read() {
    let fleet = mesh_with_news(3);
    let honest = [&fleet["archive-1"], &fleet["archive-2"]];
    let mut line = Intruder::dial(&key_of(&fleet["analyst-0"]), honest[0]).unwrap();
    line.say(Message::Follow(None)).unwrap();
    let list = |heard| if let Message::Have { changes, .. } = heard { Some(changes) } else { None };
    let mut claims = line.hear(list).unwrap();
    drop(line);
    claims[0].runs[0].tip = BatchId::from_bytes(id_bytes(0));

    // They answer last, so that the liar is not the one that is done without.
    honest.iter().for_each(|archive| archive.pause());
    let resume = || honest.iter().for_each(|archive| archive.resume());
    let get = Lair::seize(&fleet).claim_and_deny(claims, &fleet["analyst-0"], "gateway-0/level", resume);
    assert_eq!(get.stdout, b"1.42", "{get:?}");
    assert!(get.stderr.is_empty(), "{get:?}");
}

#[test]
fn a_batch_of_its_own_that_an_archive_hands_over_for_a_gateways_stops_no_read() {
    let fleet = mesh_with_news(5);
    // The read has to hear us before it can hear the others. They are paused first, so that none is left in mid-call to us.
    let others = || (1..5).map(|number| &fleet[&*format!("archive-{number}")]);
    others().for_each(Node::pause);
    let (lair, gateway) = (Lair::seize(&fleet), key_of(&fleet["gateway-0"]).id());
    let own = Thief::with_key(lair.signer(), &lair.roster).forge(0, None, 1).batch;
    let answer = |query| match (denial(Query::clone(&query)), query) {
        (_, Query::Batches { .. }) => Reply::Batches(vec![own.bytes().clone()]),
        (Reply::Runs { runs, is_indexing, signed, .. }, _) => {
            let unkeyed = Some(vec![(gateway, made_up(1 << 61, (1 << 61) + 1, 0))]);
            Reply::Runs { runs, is_indexing, signed, unkeyed }
        }
        (reply, _) => reply,
    };
    let resume = || others().for_each(Node::resume);
    let get = lair.claim_and_answer(Vec::new(), &fleet["analyst-0"], "gateway-0/level", resume, answer);
    assert_eq!(get.stdout, b"1.42", "{get:?}");
}

#[test]
fn a_loss_that_an_archive_made_up_stops_no_read_and_raises_no_alert() {
    let fleet = mesh_with_news(4);
    let (analyst, lair) = (&fleet["analyst-0"], Lair::seize(&fleet));
    analyst.start().unwrap();
    let signature = signer_of(&fleet["archive-0"]).sign(blindmesh_seal::Domain::Loss, b"lost");
    tell_of_gateway(
        &fleet,
        lair,
        wire::Alarm { serial: 1 << 43, faults: Faults::from_iter([Fault::SavedLost]), signature },
    );

    let get = analyst.plain_command(["get", "gateway-0/level"]).output().unwrap();
    assert!(get.stdout == b"1.42" && !String::from_utf8_lossy(&get.stderr).contains("lost"), "{get:?}");
    assert!(!analyst.status().unwrap().has_alert("gateway_saved_lost"));
}

/// Has the seized archive tell the laptop that this is the gateway's alarm, and waits until that has been heard.
fn tell_of_gateway(fleet: &Fleet, lair: Lair, alarm: wire::Alarm) {
    let (analyst, gateway) = (&fleet["analyst-0"], key_of(&fleet["gateway-0"]).id());
    let mut line = lair.catch(analyst);
    let report = Some(Report { spent_kb: 7_654_321, ..Report::default() });
    let of_alarm =
        RelayedReport { unsigned_loss: None, gateway, report: None, age_ms: None, alarm: Some(alarm) };
    line.say(Message::Reports(vec![
        of_alarm,
        RelayedReport { unsigned_loss: None, gateway, report, age_ms: Some(0), alarm: None },
    ]))
    .unwrap();
    let members = || analyst.command(["members"]).output().unwrap().stdout;
    wait_until("the lie", || Ok(String::from_utf8_lossy(&members()).contains("7654321000"))).unwrap();
}

/// Has the gateway save a newer `level`, lose it to rot, and say so.
fn lose_a_newer_level(fleet: &Fleet) {
    let gateway = &fleet["gateway-0"];
    gateway.stop();
    gateway.put("level", &noise_bytes(0, 8_000)).unwrap();
    let is_log = |path: &PathBuf| path.file_name().is_some_and(|name| name.as_encoded_bytes()[0] == b'0');
    let log = files_under(&gateway.data_dir().join("outbox")).into_iter().filter(is_log).max().unwrap();
    blindmesh_lab::harness::lose_parity(&log);
    let mut bytes = fs::read(&log).unwrap();
    bytes.iter_mut().rev().skip(1_500).take(16).for_each(|byte| *byte = !*byte);
    fs::write(log, bytes).unwrap();
    assert_eq!(gateway.command(["sync"]).output().unwrap().status.code(), Some(1));
    fleet["analyst-0"].wait_for("the loss", |status| status.has_alert("gateway_saved_lost")).unwrap();
}

/// The gateway loses a version, and then an archive shows an alarm that says that all is well.
fn assert_a_loss_stands(is_on_a_new_disk: bool, serial: u64, author: &str) {
    let fleet = mesh_with_news(4);
    let (analyst, gateway) = (&fleet["analyst-0"], &fleet["gateway-0"]);
    analyst.start().unwrap();
    if is_on_a_new_disk {
        gateway.wipe().unwrap();
    }
    lose_a_newer_level(&fleet);
    let faults = Faults::default();
    let signature = signer_of(&fleet[author])
        .sign(blindmesh_seal::Domain::Loss, &minicbor::to_vec([(serial, faults)]).unwrap());
    tell_of_gateway(&fleet, Lair::seize(&fleet), wire::Alarm { serial, faults, signature });
    for _ in ["running", "stopped"] {
        let get = analyst.plain_command(["get", "gateway-0/level"]).output().unwrap();
        assert!(!get.status.success() && String::from_utf8_lossy(&get.stderr).contains("lost"), "{get:?}");
        assert!(analyst.status().unwrap().has_alert("gateway_saved_lost"), "the lie has ended the alert");
        analyst.stop();
    }
}

#[test]
fn an_earlier_alarm_takes_back_neither_a_loss_nor_its_alert() {
    assert_a_loss_stands(false, 5, "gateway-0");
}

#[test]
fn an_archive_cannot_take_back_the_loss_of_all_that_a_new_disk_had_saved() {
    assert_a_loss_stands(true, 1 << 43, "archive-0");
}

#[test]
fn a_loss_that_outlasts_its_disk_stops_no_read_of_what_the_next_disk_saves_once_it_has_heard_of_it() {
    let fleet = mesh_with_news(3);
    let (analyst, gateway) = (&fleet["analyst-0"], &fleet["gateway-0"]);
    analyst.start().unwrap();
    lose_a_newer_level(&fleet);
    gateway.wipe().unwrap();
    gateway.sync().unwrap();
    gateway.put_replicated("rain", b"0.2").unwrap();
    analyst.wait_for("the new disk", |status| !status.has_alert("gateway_saved_lost")).unwrap();
    let get = |name| analyst.plain_command(["get", name]).output().unwrap();
    // What it saved before it had heard of the loss is not proved to be later.
    gateway.put_replicated("rain", b"0.2").unwrap();
    let (rain, level) = (get("gateway-0/rain"), get("gateway-0/level"));
    assert!(rain.stdout == b"0.2" && !level.status.success(), "{rain:?} {level:?}");
}
