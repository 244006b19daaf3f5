//! A gateway acting on its orders: it takes those that have come, applies them, delivers their files, and describes itself.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::Outbox;
use blindmesh_sync::limits::MAIL_BYTES;
use blindmesh_sync::orders::{
    Description, Docket, Mail, Outcome, Paper, Reason, SealedDiagnosis, StationFacts, Storage,
};
use blindmesh_sync::{Engine, START_OF_2020};
use blindmesh_unseal::OrderSecret;
use minicbor::bytes::ByteVec;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::attachment::{self, Failure};
use super::controls::Controls;
use super::inbox::{self, Inbox};
use super::standing::{Addressee, OpenOrder, Standing};
use super::timer::Timer;
use super::trip::Trip;
use super::{Diagnosis, Fleet, StationOptions, card, clock, this_program};
use crate::driver::Driver;
use crate::local_store::LocalStore;
use crate::threads::blocking;

/// How often an idle gateway looks at its card, and at its clock.
const LOOK_EVERY: Duration = Duration::from_secs(600);
const POLL: Duration = Duration::from_millis(20);
/// Storage is worth a new description once it has changed by this much, and by this part of what it was.
const NOTABLE_BYTES: u64 = 1_000_000;
const NOTABLE_PART: u64 = 10;

pub(crate) struct Station {
    /// It is held while the card is written, so only threads that may block take it.
    state: Mutex<State>,
    /// The latest time in the couriers' files that are being read, in seconds since 1970.
    carried_time_s: AtomicU64,
    /// Held from before a file is put in the inbox until its command has ended.
    delivery: Arc<tokio::sync::Mutex<()>>,
    secret: OrderSecret,
    inbox: Inbox,
    pub controls: Controls,
    /// Gives the node's status, as JSON.
    pub status: OnceLock<Box<dyn Fn() -> serde_json::Value + Send + Sync>>,
    store: LocalStore,
    driver: Arc<Driver>,
}

#[derive(Default)]
struct State {
    standing: Standing,
    description: Option<Mail>,
    /// The last description that the card has taken.
    stored: Option<Mail>,
    is_unsaved: bool,
    /// That of a description by another card, which has just been taken in.
    serial_to_outdo: Option<u64>,
    timer: Timer,
    /// The imports that are under way.
    trips: Vec<(Weak<()>, Trip)>,
}

/// Stands for one `import`. If it is dropped before that has ended, so are the orders.
#[derive(Clone, Default)]
pub(crate) struct TripId(Arc<()>);

impl State {
    /// Whether a restart would leave the orders as the description has them.
    fn is_docket_stored(&self) -> bool {
        let docket = |mail: &Option<Mail>| -> Docket {
            mail.as_ref().and_then(Mail::description).map(|it| it.docket.clone()).unwrap_or_default()
        };
        docket(&self.stored) == docket(&self.description)
    }

    fn take_trip(&mut self, id: &TripId) -> Trip {
        let id = Arc::downgrade(&id.0);
        self.trips.extract_if(.., |it| it.0.ptr_eq(&id)).next().unwrap_or_default().1
    }
}

/// What a review has found, and leaves to be done.
struct Outlook {
    description: Option<Mail>,
    /// An order whose file is here, and is next.
    deliverable: Option<OpenOrder>,
    /// The size of the files that open orders bring.
    coming_bytes: u64,
    /// Until an order ends, or the card is to be told how long it has run.
    next_expiry: Option<Duration>,
}

impl Station {
    /// Puts the orders on the card in force. It blocks.
    pub fn open(
        options: &StationOptions,
        controls: Controls,
        store: LocalStore,
        driver: Arc<Driver>,
    ) -> Arc<Self> {
        // A card that cannot give them is as a wiped one: the archives have all that it had.
        let (file, is_saved) = card::load(&**store.disk());
        let (standing, description): (Standing, Option<ByteVec>) =
            minicbor::decode(&file).unwrap_or_default();
        let description = description.and_then(|bytes| Mail::parse(Vec::from(bytes).into()));
        let mut state = State {
            standing,
            stored: description.clone(),
            description,
            is_unsaved: !is_saved,
            ..State::default()
        };
        if state.description.as_ref().is_some_and(|it| it.author() != driver.cx().signer.id()) {
            state = State::default();
        }
        driver.with_engine(|engine, now| {
            engine.open_for_orders(state.standing.attachments());
            state.description.iter().for_each(|it| engine.describe_station(now, it.clone(), false));
        });
        let station = Self {
            state: Mutex::default(),
            carried_time_s: AtomicU64::new(0),
            delivery: Arc::default(),
            secret: OrderSecret::of(&driver.cx().signer),
            inbox: Inbox::new(&driver.cx().folder, options, controls.saver.room()),
            controls,
            status: OnceLock::new(),
            store,
            driver,
        };
        station.weed(&mut state);
        station.controls.apply(&station.driver, state.standing.values());
        station.controls.take_change();
        *station.state.lock() = state;
        Arc::new(station)
    }

    /// Call it before the engine can use the link. A node that stands in for one command delivers no file unless that
    /// command waits for it, or it would be gone before the file's own command had ended.
    pub async fn start(self: &Arc<Self>, stays_running: bool) {
        let (mut news, mut times, station) = (self.driver.order_news(), self.driver.times(), self.clone());
        let mut outlook = self.review(Vec::new()).await;
        self.driver.cx().tasks.spawn(async move {
            loop {
                tokio::select! {
                    _ = news.changed() => {}
                    _ = times.changed(), if outlook.next_expiry.is_some() => {}
                    () = station.driver.tick_after(LOOK_EVERY) => {}
                    () = sleep(outlook.next_expiry.unwrap_or_default().min(LOOK_EVERY)), if outlook.next_expiry.is_some() => {}
                }
                outlook = station.review(Vec::new()).await;
                if stays_running && outlook.deliverable.is_some() {
                    station.start_delivering();
                }
            }
        });
    }

    /// Waits until all that has come or is coming has been carried out, and, `over_link`, until an archive knows.
    pub async fn settle(self: &Arc<Self>, over_link: bool) {
        let is_busy = || {
            self.delivery.try_lock().is_err()
                || self.driver.with_engine(|engine, now| {
                    if over_link { engine.is_taking_orders(now) } else { engine.is_spooling() }
                })
        };
        let mut news = self.driver.order_news();
        loop {
            news.mark_unchanged();
            if !is_busy() {
                let outlook = self.review(Vec::new()).await;
                if over_link {
                    self.driver.with_engine(Engine::tell_description);
                }
                match outlook.deliverable {
                    Some(_) => self.start_delivering(),
                    None if is_busy() => {}
                    // An order or the end of a file has come during the review, and the link is idle again.
                    None if news.has_changed().unwrap_or(false) => {}
                    None => return,
                }
            }
            sleep(POLL).await;
        }
    }

    /// Holds what a courier's file has for this gateway, and says how many orders were new.
    pub async fn hold_carried(self: &Arc<Self>, id: TripId, mail: Vec<Mail>) -> u64 {
        let station = self.clone();
        blocking(move || {
            let state = &mut *station.state.lock();
            let mut trip = state.take_trip(&id);
            station.weed(state);
            let new_orders = station.as_addressee(|me| trip.add(&state.standing, me, mail));
            state.trips.push((Arc::downgrade(&id.0), trip));
            station.review_here(state, &[]);
            new_orders
        })
        .await
    }

    /// Carries out what was held, under the roster of all its files. Says whether the card has the outcome.
    pub async fn end_trip(self: &Arc<Self>, id: TripId) -> bool {
        let station = self.clone();
        blocking(move || {
            let state = &mut *station.state.lock();
            let mail = state.take_trip(&id).into_mail();
            station.review_here(state, &mail);
        })
        .await;
        self.settle(false).await;
        self.carried_time_s.store(0, Relaxed);
        let station = self.clone();
        blocking(move || station.state.lock().is_docket_stored()).await
    }

    pub fn note_carried_time(&self, seconds_since_2020: u32) {
        self.carried_time_s.fetch_max(START_OF_2020 + u64::from(seconds_since_2020), Relaxed);
    }

    /// What this gateway knows of itself. It blocks.
    pub fn fleet(&self) -> Fleet {
        let state = self.state.lock();
        let instructions = state.standing.open().iter().map(|it| (it.id, it.instruction.clone())).collect();
        Fleet::of_gateway(
            self.driver.cx().signer.id(),
            self.driver.roster(),
            state.description.clone(),
            instructions,
        )
    }

    /// For a courier's file. It claims nothing that the card lacks, since no archive may be there to remind the gateway.
    pub async fn description(self: &Arc<Self>) -> Option<Mail> {
        self.review(Vec::new()).await.description
    }

    async fn review(self: &Arc<Self>, carried: Vec<Mail>) -> Outlook {
        let station = self.clone();
        let outlook = blocking(move || station.review_here(&mut station.state.lock(), &carried)).await;
        self.inbox.make_way(outlook.coming_bytes).await;
        outlook
    }

    /// Every change goes through here, so that the settings, the card and the description all follow from the same orders.
    fn review_here(&self, state: &mut State, carried: &[Mail]) -> Outlook {
        let arrived = self.driver.with_engine(|engine, _| engine.take_arrived_mail());
        self.weed(state);
        self.take(state, carried);
        let new_bytes = self.take(state, &arrived).into_iter().map(|mail| 2 * mail.bytes().len()).sum();
        self.weed(state);
        self.controls.apply(&self.driver, state.standing.values());

        state.trips.retain(|(id, _)| id.strong_count() > 0);
        let mut wanted = state.standing.attachments();
        wanted.extend(state.trips.iter().flat_map(|(_, trip)| trip.attachments()));
        let (whole, may_fetch) = self.driver.with_engine(|engine, now| {
            // Twice their size covers the frames and the words that go with them.
            engine.credit_mail(new_bytes);
            engine.want_attachments(now, wanted.clone());
            (
                Vec::from_iter(wanted.into_iter().filter(|&it| engine.has_attachment(it))),
                engine.may_fetch_attachments(),
            )
        });
        state.standing.update_docket(|file| !may_fetch && !whole.contains(&file));
        if let Some(archive) = state.timer.doubt(state.standing.open()) {
            self.driver.with_engine(|engine, now| engine.seek_second_opinion(now, archive));
        }
        state.is_unsaved |= state.timer.note_runs(&mut state.standing);
        self.describe(state);
        Outlook {
            description: if state.is_docket_stored() { &state.description } else { &state.stored }.clone(),
            deliverable: state
                .standing
                .next_files()
                .find(|it| it.attachment.is_some_and(|it| whole.contains(&it)))
                .cloned(),
            coming_bytes: state.standing.attachments().iter().map(|it| it.size).fold(0, u64::saturating_add),
            next_expiry: state
                .standing
                .open()
                .iter()
                .filter_map(|it| state.timer.time_left(it, self.local_time()).min(state.timer.until_note(it)))
                .min(),
        }
    }

    fn as_addressee<T>(&self, act: impl FnOnce(&Addressee) -> T) -> T {
        act(&Addressee {
            id: self.driver.cx().signer.id(),
            secret: &self.secret,
            roster: &self.driver.roster(),
            now_s: self.local_time().as_secs(),
            told_s: self.archives_time().map(|(archive, time)| (archive, time.as_secs())),
            check_inbox: &|sizes| self.inbox.check(sizes),
        })
    }

    /// Returns what was genuine and new.
    fn take<'a>(&self, state: &mut State, mail: &'a [Mail]) -> Vec<&'a Mail> {
        let (me, roster, mut new) = (self.driver.cx().signer.id(), self.driver.roster(), Vec::new());
        // Reminders first, since they may say that some of these orders have been carried out.
        for (mail, reminder) in
            mail.iter().filter_map(|it| Some((it, it.description().filter(|it| it.machine == me)?)))
        {
            let is_news = state
                .description
                .as_ref()
                .is_none_or(|ours| mail.is_reminder_for(ours, |id| roster.is_admin(id)));
            if is_news && mail.is_signed(roster.mesh()) {
                state.standing.remind(&reminder.docket, reminder.deliveries.as_ref());
                state.serial_to_outdo = state.serial_to_outdo.max(Some(reminder.serial));
                new.push(mail);
            }
        }
        self.as_addressee(|me| {
            // What a program on trial made of an order could not be undone. The order is sent again afterwards.
            new.extend(
                mail.iter()
                    .filter(|mail| !crate::upgrade::Launch::is_trial() && state.standing.take(me, mail)),
            );
            state.standing.end_outranked(me);
        });
        new
    }

    fn weed(&self, State { standing, timer, is_unsaved, .. }: &mut State) {
        if let Some((archive, time)) = self.archives_time() {
            timer.hear(archive, time);
        }
        *is_unsaved |= standing.redate(|order| timer.second_date_s(order));
        let now = self.local_time();
        standing.weed(&self.driver.roster(), |order| timer.time_left(order, now) == Some(Duration::ZERO));
        timer.follow(standing.open());
        *is_unsaved |= standing.suspend(|order| timer.suspender(order, now));
    }

    /// Since 1970, by whichever clock is further on: ours, or a courier's.
    fn local_time(&self) -> Duration {
        clock().max(Duration::from_secs(self.carried_time_s.load(Relaxed)))
    }

    /// The last time since 1970 that an archive has told, and which archive that was.
    fn archives_time(&self) -> Option<(MachineId, Duration)> {
        let (archive, since_2020) = (*self.driver.times().borrow())?;
        Some((archive, Duration::from_secs(START_OF_2020 + u64::from(since_2020))))
    }

    /// Signs a new description if the last is no longer true, and has the card keep it with the orders.
    fn describe(&self, state: &mut State) {
        let (signer, to_outdo) = (&self.driver.cx().signer, state.serial_to_outdo.take());
        let last = state.description.as_ref().and_then(Mail::description);
        let last_storage = last.and_then(|it| it.station?.storage);
        let storage = self
            .storage()
            .filter(|&now| last_storage.is_none_or(|last| is_notable(last, now)))
            .or(last_storage);
        let mut next = Description {
            machine: signer.id(),
            serial: last.map_or(0, |it| it.serial),
            program: this_program(),
            station: Some(StationFacts {
                key: self.secret.key(),
                settings: self.controls.own_settings(),
                storage,
            }),
            docket: state.standing.docket().clone(),
            deliveries: self.as_addressee(|me| state.standing.deliveries(me)),
            diagnosis: self.diagnosis(&state.standing, last),
        };
        // The docket matters more. The margin is for the serial and the signature.
        if next.diagnosis.is_some() && minicbor::to_vec(&next).is_ok_and(|it| it.len() + 128 > MAIL_BYTES) {
            next.diagnosis = None;
        }
        if last == Some(&next) && to_outdo.is_none() {
            return self.save(state);
        }
        let is_urgent =
            to_outdo.is_some() || next.docket != last.map(|it| it.docket.clone()).unwrap_or_default();
        // The clock only spares a new card from being shown its predecessor's.
        let by_clock = clock().as_secs().saturating_sub(START_OF_2020);
        next.serial = next.serial.max(to_outdo.unwrap_or(0)).saturating_add(1).max(by_clock);
        let mail = Mail::sign(signer, Paper::Description(next.into()));
        (state.description, state.is_unsaved) = (Some(mail.clone()), true);
        self.save(state);
        self.driver.with_engine(|engine, now| engine.describe_station(now, mail, is_urgent));
    }

    /// Each question is answered once.
    fn diagnosis(&self, standing: &Standing, last: Option<&Description>) -> Option<SealedDiagnosis> {
        let ((order, key), signer) = (standing.question()?, &self.driver.cx().signer);
        let given = last.and_then(|it| it.diagnosis.clone()).filter(|it| it.order == order);
        given.or_else(|| Diagnosis::now(self.status.get()?()).seal(key, order, signer.mesh(), signer.id()))
    }

    /// A card that takes no write stops no order, which may be the one that helps. The archives then remind it after a restart.
    fn save(&self, state: &mut State) {
        if state.is_unsaved {
            let description = state.description.as_ref().map(|it| ByteVec::from(it.bytes().to_vec()));
            let bytes = minicbor::to_vec((&state.standing, description)).expect("a Vec takes any write");
            state.is_unsaved = !card::save(&**self.store.disk(), &bytes);
            if !state.is_unsaved {
                state.stored = state.description.clone();
            }
        }
    }

    fn storage(&self) -> Option<Storage> {
        let stored_bytes = self.store.look(|store| store.stored_bytes());
        let used_bytes = stored_bytes + self.store.count_in_outboxes(Outbox::pending_bytes);
        Some(Storage { used_bytes, free_bytes: self.store.disk().free_bytes().ok()? })
    }
}

/// Delivering files. That is a task of its own, so that a slow command holds up no other order, nor its lapse.
impl Station {
    fn start_delivering(self: &Arc<Self>) {
        let (Ok(turn), station) = (self.delivery.clone().try_lock_owned(), self.clone()) else { return };
        self.driver.cx().tasks.spawn(async move {
            while let Some(order) = station.review(Vec::new()).await.deliverable {
                let worker = station.clone();
                let delivered = station
                    .driver
                    .cx()
                    .tasks
                    .long_job(move || worker.deliver(&order).map(|path| (order.id, path)))
                    .await;
                if let Some((id, path)) = delivered {
                    let (outcome, worker) = (station.inbox.run_command(&path).await, station.clone());
                    blocking(move || worker.state.lock().standing.end(id, outcome)).await;
                }
            }
            // A file may have come just as this was ending.
            drop(turn);
            station.driver.note_order_news();
        });
    }

    /// Returns the file's path, if it is there now and its command is to be run. It blocks.
    fn deliver(&self, order: &OpenOrder) -> Option<std::path::PathBuf> {
        let (file, spool) = order.file()?;
        let author = (self.driver.cx().signer.mesh(), order.id.author);
        let fill = |out: &mut std::fs::File| {
            attachment::open(&**self.store.disk(), author, (file, spool), out)?;
            // That can take a minute, in which a removal or a cancellation may have come.
            if self.state.lock().standing.is_open(order.id) { Ok(()) } else { Err(Failure::Unwanted) }
        };
        let put = self.inbox.place().map(|inbox| inbox::put(&inbox, &file.name, fill));
        let state = &mut *self.state.lock();
        self.weed(state);
        if !state.standing.is_open(order.id) {
            return None;
        }
        let reason = match put {
            Ok(Ok(path)) => {
                let outcome =
                    if self.inbox.has_command() { Outcome::CommandBegun } else { Outcome::Delivered };
                state.standing.end_delivered(order, outcome);
                // The card has this before the command runs, so no crash runs that twice.
                self.describe(state);
                if self.inbox.has_command() && !state.is_docket_stored() {
                    state.standing.end(order.id, Outcome::CommandFailed(None));
                    return None;
                }
                return Some(path);
            }
            Ok(Err(Failure::Rotten)) => {
                self.driver.with_engine(|engine, _| engine.doubt_attachment(spool));
                return None;
            }
            Ok(Err(Failure::Unwanted)) => return None,
            Ok(Err(Failure::Unreadable)) => Reason::Unreadable,
            Ok(Err(Failure::Unwritable(error))) if error.kind() == std::io::ErrorKind::StorageFull => {
                Reason::NoRoom
            }
            Ok(Err(Failure::Unwritable(_))) => Reason::Unwritable,
            Err(reason) => reason,
        };
        state.standing.end(order.id, Outcome::Refused(reason));
        None
    }
}

fn is_notable(last: Storage, now: Storage) -> bool {
    let differs = |last: u64, now: u64| last.abs_diff(now) >= NOTABLE_BYTES.max(last / NOTABLE_PART);
    differs(last.used_bytes, now.used_bytes) || differs(last.free_bytes, now.free_bytes)
}
