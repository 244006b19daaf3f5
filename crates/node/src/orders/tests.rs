//! What a gateway makes of orders that a thief has signed by hand, or that an archive has tampered with.

use std::time::Duration;

use blindmesh_roster::{Request, Role, Roster, Trust};
use blindmesh_seal::{MachineId, MachineKey, MeshId, OsEntropy, SealingKey, Signer};
use blindmesh_store::MemDisk;
use blindmesh_sync::orders::{Attachment, Mail, Order, OrderId, Outcome, Paper, Reason, Stage, spool};
use blindmesh_unseal::OrderSecret;

use super::instruction::{Instruction, SentFile, Task};
use super::setting::{BUDGET, PATTERNS, SYNC_INTERVAL, Value};
use super::standing::{Addressee, Standing};
use super::timer::Timer;
use super::{MOST_OPEN_OF_A_KIND, Setting, attachment, card};

fn key(name: &str) -> MachineKey {
    MachineKey::from_seed(blake3::hash(name.as_bytes()).into())
}

fn sealing_key(name: &str) -> SealingKey {
    SealingKey::from_seed(blake3::hash(name.as_bytes()).as_bytes())
}

fn signer(name: &str) -> Signer {
    Signer::new(key(name), MeshId::of(key("recovery").id(), &sealing_key("recovery")))
}

fn roster() -> Roster {
    let request = |name, role| {
        Request::new(&key(name), role, name, None, None, (role == Role::Analyst).then(|| sealing_key(name)))
            .unwrap()
    };
    let mut roster =
        Roster::found(&signer("recovery"), sealing_key("recovery"), &request("ada", Role::Analyst)).unwrap();
    roster.admit(&signer("ada"), &["ben", "cy"].map(|name| request(name, Role::Analyst)), true).unwrap();
    roster.admit(&signer("ada"), &[request("student", Role::Analyst)], false).unwrap();
    roster
}

fn id(author: &str, serial: u64) -> OrderId {
    OrderId { author: key(author).id(), serial }
}

fn set(key: u8, value: Value) -> Task {
    Task::Set { settings: vec![Setting { key, value }], for_s: None }
}

fn budget(bytes: u64) -> Task {
    set(BUDGET, Value::Bytes(Some(bytes)))
}

fn send(name: &str) -> Task {
    Task::Send(SentFile { name: name.into(), size: 1, key: [0; 32] })
}

fn order_to(gateway: &str, id: OrderId, precedence: u64, task: Task) -> Order {
    sealed(gateway, id, Instruction { given_at_s: 0, precedence, task })
}

fn sealed(gateway: &str, id: OrderId, instruction: Instruction) -> Order {
    let attachment = matches!(instruction.task, Task::Send(_))
        .then_some(Attachment { hash: [id.serial as u8; 32], size: 99 });
    let said = minicbor::to_vec(instruction).unwrap();
    let gateway = signer(gateway);
    let sealed = OrderSecret::of(&gateway).key().seal(
        &said,
        &id.context_for(gateway.mesh(), gateway.id()),
        &mut OsEntropy,
    );
    Order { id, gateway: gateway.id(), stage: Stage::Sealed(sealed.unwrap().into()), prev: None, attachment }
}

fn signed(author: &str, order: Order) -> Mail {
    Mail::sign(&signer(author), Paper::Order(order))
}

fn order(author: &str, serial: u64, precedence: u64, task: Task) -> Mail {
    signed(author, order_to("weir", id(author, serial), precedence, task))
}

struct Weir {
    roster: Roster,
    secret: OrderSecret,
    standing: Standing,
    told_s: Option<(MachineId, u64)>,
}

impl Weir {
    fn new() -> Self {
        Self {
            roster: roster(),
            secret: OrderSecret::of(&signer("weir")),
            standing: Standing::default(),
            told_s: None,
        }
    }

    fn act<T>(&mut self, act: impl FnOnce(&mut Standing, &Addressee) -> T) -> T {
        let to = Addressee {
            id: key("weir").id(),
            secret: &self.secret,
            roster: &self.roster,
            now_s: 0,
            told_s: self.told_s,
            check_inbox: &|_| Ok(()),
        };
        act(&mut self.standing, &to)
    }

    fn deliver(&mut self, author: &str, serial: u64, name: &str) {
        self.take(&order(author, serial, serial, send(name)));
        let next = self.standing.next_files().next().cloned().unwrap();
        self.standing.end_delivered(&next, Outcome::Delivered);
    }

    fn take(&mut self, mail: &Mail) -> Option<Outcome> {
        let is_taken = self.act(|standing, to| standing.take(to, mail));
        self.act(Standing::end_outranked);
        self.standing.weed(&self.roster, |_| false);
        self.standing.update_docket(|_| false);
        self.standing.docket().outcome(mail.order()?.id).filter(|_| is_taken)
    }

    fn remove(&mut self, admin: &str) {
        self.roster
            .remove(&signer("ada"), vec![Trust { machine: key(admin).id(), tips: Vec::new().into() }])
            .unwrap();
        self.standing.weed(&self.roster, |_| false);
    }

    fn budget(&self) -> Option<u64> {
        if let Value::Bytes(bytes) = self.standing.values()[0] { bytes } else { None }
    }
}

#[test]
fn no_order_is_forged_changed_redirected_reordered_or_replayed() {
    let mut weir = Weir::new();
    let first = order_to("weir", id("ada", 1), 0, budget(1));
    let second = signed("ada", Order { prev: Some(1), ..order_to("weir", id("ada", 2), 0, budget(2)) });
    let fords = signed("ada", order_to("ford", id("ada", 1), 0, budget(3)));
    for mail in [&signed("archive", first.clone()), &order("student", 1, 0, budget(4)), &fords, &second] {
        assert_eq!(weir.take(mail), None);
    }
    let genuine = signed("ada", first.clone());
    for at in 0..genuine.bytes().len() {
        let mut bytes = genuine.bytes().to_vec();
        bytes[at] ^= 1;
        assert_eq!(Mail::parse(bytes.into()).and_then(|changed| weir.take(&changed)), None);
    }
    assert_eq!(weir.standing, Standing::default());

    let taken = [&genuine, &second, &genuine].map(|mail| weir.take(mail).is_some());
    assert_eq!((taken, weir.budget()), ([true, true, false], Some(2)));
    let borrowed = signed("ben", Order { id: id("ben", 9), ..first });
    assert_eq!(weir.take(&borrowed), Some(Outcome::Refused(Reason::Unreadable)));
}

#[test]
fn a_gateway_refuses_whatever_is_off_the_list_though_an_admin_has_signed_it() {
    let mut weir = Weir::new();
    weir.take(&order("ben", 1, 0, budget(7)));
    let names = ["../config.toml", "/etc/cron.d/x", "..", ".profile", "-rf", "a\\b", "a\nb", ""];
    let settings = [
        set(9, Value::Own),
        set(255, Value::Patterns(vec!["x".into()])),
        set(BUDGET, Value::Millis(1)),
        set(SYNC_INTERVAL, Value::Millis(u64::MAX)),
        set(SYNC_INTERVAL, Value::Millis(0)),
        set(PATTERNS, Value::Patterns(vec!["[".into()])),
        set(PATTERNS, Value::Patterns(vec!["*a".repeat(50)])),
    ];
    for (serial, task) in (2..).zip(names.map(send).into_iter().chain(settings)) {
        assert_eq!(
            weir.take(&order("ben", serial, 0, task.clone())),
            Some(Outcome::Refused(Reason::BadValue)),
            "{task:?}"
        );
    }
    assert_eq!((weir.budget(), weir.standing.open().len()), (Some(7), 1));
}

#[test]
fn concurrent_orders_settle_alike_in_every_order_of_arrival() {
    // Ben's clock is behind Ada's, but he knew of her order. Cy knew of neither.
    let all = [("ada", 100, 100), ("ben", 50, 101), ("cy", 70, 70)];
    let sets = all.map(|(author, serial, precedence)| order(author, serial, precedence, budget(serial)));
    let sends = all.map(|(author, serial, precedence)| order(author, serial, precedence, send("logger.cr1")));
    for arrival in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut weir = Weir::new();
        arrival.iter().for_each(|&it| _ = weir.take(&sets[it]));
        assert_eq!(weir.budget(), Some(50), "{arrival:?}");
        weir.remove("ben");
        assert_eq!(weir.budget(), Some(100));

        for is_link_fast in [true, false] {
            let (mut weir, mut inbox) = (Weir::new(), None);
            for (place, it) in arrival.into_iter().enumerate() {
                weir.take(&sends[it]);
                let next = weir.standing.next_files().next().cloned();
                if let Some(next) = next.filter(|_| is_link_fast || place == 2) {
                    weir.standing.end_delivered(&next, Outcome::Delivered);
                    inbox = Some(next.id.serial);
                }
            }
            assert_eq!(inbox, Some(50), "{arrival:?}");
        }
    }
}

#[test]
fn a_thiefs_flood_takes_bounded_room_on_a_gateway_and_leaves_nothing_behind() {
    let mut weir = Weir::new();
    weir.take(&order("ada", 1, 0, budget(1)));
    for number in 1..=500 {
        // Each ends before the last, so none replaces another.
        let brief = Task::Set {
            settings: vec![Setting { key: BUDGET, value: Value::Bytes(Some(0)) }],
            for_s: Some(9_999 - number),
        };
        let task = if number % 2 == 0 { brief } else { send(&number.to_string()) };
        weir.take(&order("ben", u64::MAX - 500 + number, u64::MAX, task));
    }
    assert_eq!((weir.standing.open().len(), weir.budget()), (2 * MOST_OPEN_OF_A_KIND, Some(0)));
    assert!(minicbor::to_vec(&weir.standing).unwrap().len() < 16_000);
    weir.remove("ben");
    assert_eq!((weir.standing.open().len(), weir.budget()), (1, Some(1)));
    assert_eq!(weir.take(&order("ada", 2, 0, budget(2))), Some(Outcome::InForce(1)));
}

#[test]
fn a_file_of_any_size_comes_out_as_it_went_in_and_text_is_packed() {
    let (ada, disk) = (signer("ada"), MemDisk::new());
    let mut noise = vec![0; 300_000];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    let text = b"Sample(1,Level,IEEE4)\n".repeat(20_000);
    let sizes = [0, 1, 65_536, 131_072, 131_073, 300_000].into_iter().chain(3_990..4_070);
    for contents in sizes.map(|size| &noise[..size]).chain([&text[..]]) {
        let (mut file, spool, pieces) = attachment::seal(&ada, "a".into(), contents).unwrap();
        spool::write(&disk, spool, 0, &pieces).unwrap();
        let mut out = Vec::new();
        attachment::open(&disk, (ada.mesh(), ada.id()), (&file, spool), &mut out).unwrap();
        assert!(out == contents && (contents != text || pieces.len() < 9_000));
        file.size += 1;
        assert!(attachment::open(&disk, (ada.mesh(), ada.id()), (&file, spool), &mut out).is_err());
    }
}

#[test]
fn the_instruction_of_the_frozen_vector_still_says_the_same() {
    let cases: serde_json::Value =
        serde_json::from_str(include_str!("../../../../testing/vectors/frozen/orders.json")).unwrap();
    let bytes = hex::decode(cases[0]["gives"]["instruction"].as_str().unwrap()).unwrap();
    let settings = Setting::parse_all(["monthly-budget=2GB", "hold-back=*.raw"]).unwrap();
    let expected = Instruction {
        given_at_s: 1_800_000_000,
        precedence: 8,
        task: Task::Set { settings, for_s: Some(259_200) },
    };
    assert_eq!(minicbor::decode::<Instruction>(&bytes).unwrap(), expected);
}

#[test]
fn a_late_file_overwrites_no_later_one_however_often_another_was_sent_since() {
    let mut weir = Weir::new();
    for serial in 100..500 {
        weir.take(&order(
            "ada",
            serial,
            serial,
            send(if serial == 100 { "logger.cr1" } else { "table.dat" }),
        ));
        let next = weir.standing.next_files().next().cloned().unwrap();
        weir.standing.end_delivered(&next, Outcome::Delivered);
    }
    weir.take(&order("ben", 1, 1, send("logger.cr1")));
    assert!(weir.standing.docket().has_ended(id("ben", 1)) && weir.standing.open().is_empty());
}

#[test]
fn a_file_that_is_older_than_a_forgotten_name_is_refused_while_that_names_sender_is_an_admin() {
    let mut weir = Weir::new();
    (100..357).for_each(|serial| weir.deliver("cy", serial, &serial.to_string()));
    assert_eq!(weir.take(&order("ben", 1, 1, send("100"))), Some(Outcome::Refused(Reason::TooMany)));
    assert_eq!(weir.take(&order("ben", 101, 101, send("100"))), Some(Outcome::Receiving));
    weir.remove("cy");
    assert_eq!(weir.take(&order("ada", 1, 1, send("other"))), Some(Outcome::Receiving));
}

#[test]
fn no_later_card_lets_an_earlier_file_overwrite_what_the_first_delivered() {
    let mut weir = Weir::new();
    (100..120).for_each(|serial| weir.deliver("ada", serial, &serial.to_string()));
    for _ in 0..2 {
        let deliveries = weir.act(|standing, to| standing.deliveries(to));
        let wiped = std::mem::take(&mut weir.standing);
        weir.standing.remind(wiped.docket(), deliveries.as_ref());
    }
    let outcomes = [(1, "100"), (113, "119"), (114, "other"), (120, "119")]
        .map(|(serial, name)| weir.take(&order("ben", serial, serial, send(name))).unwrap());
    let refused = Outcome::Refused(Reason::TooMany);
    assert_eq!(outcomes, [refused, Outcome::Replaced, Outcome::Receiving, Outcome::Receiving]);
}

#[test]
fn a_full_card_takes_more_orders_and_keeps_them_through_a_power_cut() {
    let disk = MemDisk::new();
    assert!(card::save(&disk, b"none"));
    for length in [1_000, 2_000] {
        disk.set_capacity(Some(disk.files().iter().map(|it| it.1).sum()));
        assert!(card::save(&disk, &vec![7; length]));
        disk.crash(0);
        assert_eq!(card::load(&disk), (vec![7; length].into(), true));
    }
}

#[test]
fn it_takes_two_archives_to_end_an_order_against_the_gateways_own_clock() {
    let (mut weir, mut timer, at) = (Weir::new(), Timer::default(), Duration::from_secs);
    let settings = vec![Setting { key: BUDGET, value: Value::Bytes(None) }];
    weir.take(&order("ada", 1, 0, Task::Set { settings, for_s: Some(9_000) }));
    let open = weir.standing.open();
    let mut hear = |archive, time| {
        timer.hear(key(archive).id(), at(time));
        (timer.time_left(&open[0], at(1_000)).unwrap().as_secs(), timer.doubt(open))
    };
    assert_eq!(hear("fast", 99_000), (8_000, Some(key("fast").id())));
    assert_eq!([hear("fast", 99_000), hear("right", 1_000)], [(8_000, None); 2]);
    assert_eq!([hear("right", 9_000).0, hear("third", 9_000).0], [8_000, 0]);
}

#[test]
fn with_no_clock_one_archive_suspends_an_order_and_another_ends_it_even_after_a_restart() {
    let (mut weir, at) = (Weir::new(), Duration::from_secs);
    let settings = vec![Setting { key: BUDGET, value: Value::Bytes(None) }];
    let (id, task) =
        (OrderId { author: key("ada").id(), serial: 1 }, Task::Set { settings, for_s: Some(9_000) });
    weir.take(&signed("ada", sealed("weir", id, Instruction { given_at_s: 1, precedence: 0, task })));
    let ordered = weir.standing.values();
    let mut start_and_hear = |told: &[(&str, u64)]| {
        let mut timer = Timer::default();
        told.iter().for_each(|&(archive, time)| timer.hear(key(archive).id(), at(time)));
        let has_ended = timer.time_left(&weir.standing.open()[0], at(0)) == Some(Duration::ZERO);
        weir.standing.suspend(|it| timer.suspender(it, at(0)));
        (weir.standing.values() == ordered, has_ended)
    };
    let (fast, right) = (("fast", 99_000), ("right", 2_000));
    for told in [&[fast][..], &[], &[fast], &[right], &[fast, right]] {
        assert_eq!(start_and_hear(told), (false, false));
    }
    assert_eq!(start_and_hear(&[right, ("third", 2_000)]), (true, false));
    assert_eq!(start_and_hear(&[fast]), (false, false));
    assert_eq!(start_and_hear(&[("third", 99_000)]), (false, true));
}

#[test]
fn with_no_clock_it_takes_two_archives_to_date_an_order_back() {
    let (at, slow, given_at_s) = (Duration::from_secs, key("slow").id(), 500_000);
    // If the second agrees with the first, it was the author's clock that was fast.
    for (second_s, left_s) in [(501_000, [8_000, 0]), (100_000, [9_000, 8_000])] {
        let (mut weir, mut timer) = (Weir { told_s: Some((slow, 100_000)), ..Weir::new() }, Timer::default());
        let settings = vec![Setting { key: BUDGET, value: Value::Bytes(None) }];
        let task = Task::Set { settings, for_s: Some(9_000) };
        weir.take(&signed(
            "ada",
            sealed("weir", id("ada", 1), Instruction { given_at_s, precedence: 0, task }),
        ));
        timer.hear(slow, at(100_000));
        assert_eq!(timer.doubt(weir.standing.open()), Some(slow));
        assert!(!weir.standing.redate(|it| timer.second_date_s(it)));
        assert_eq!(timer.time_left(&weir.standing.open()[0], at(501_000)), Some(at(8_000)));

        timer.hear(key("second").id(), at(second_s));
        assert!(weir.standing.redate(|it| timer.second_date_s(it)));
        let later_s = if second_s > given_at_s { 509_000 } else { 101_000 };
        let left = [second_s, later_s].map(|now_s| timer.time_left(&weir.standing.open()[0], at(now_s)));
        assert_eq!(left, left_s.map(|it| Some(at(it))));
    }
}
