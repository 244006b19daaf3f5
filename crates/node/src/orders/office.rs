//! Giving orders on an admin's laptop, and waiting for mail to come and go on any laptop or archive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::{Entropy, MachineId, OsEntropy};
use blindmesh_sync::START_OF_2020;
use blindmesh_sync::limits::SEALED_ORDER_BYTES;
use blindmesh_sync::orders::{
    Attachment, Mail, Mailbag, Order, OrderId, Paper, PostalState, Slot, Stage, Transcript, spool,
};
use blindmesh_unseal::OrderSecret;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::fleet::{Fleet, OrderState};
use super::instruction::{Instruction, Task};
use super::setting::{DIAGNOSIS, Value};
use super::standing::{OpenOrder, Standing};
use super::{Diagnosis, MAX_FILE_BYTES, Setting, attachment, check_file_name, clock, this_program};
use crate::admin::AdminError;
use crate::driver::Driver;
use crate::local_store::LocalStore;
use crate::read::LazyReader;
use crate::save::Secrets;
use crate::threads::blocking;
use crate::{Error, Result, Role};

/// What sealing to a gateway adds.
const SEAL_BYTES: usize = 48;
/// A diagnosis that nobody fetches is part of its gateway's description for this long.
const QUESTION_LASTS: Duration = Duration::from_secs(7 * 24 * 3600);

/// A laptop's or an archive's side of orders.
pub struct Office {
    /// Held from reading the mailbag until what was signed is in it.
    signing: tokio::sync::Mutex<()>,
    reader: Arc<LazyReader>,
    store: LocalStore,
    driver: Arc<Driver>,
}

/// An order that has been signed, and is on this laptop's disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Given {
    /// What `orders` lists it as.
    pub order: String,
    /// The stations that it is for.
    pub stations: Vec<String>,
    /// Those of them whose key is not known yet. This laptop seals it to each at its first sync after that has come.
    pub awaiting_key: Vec<String>,
}

/// Why an order was not given.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum OrderError {
    #[error("{0}")]
    BadValue(String),
    #[error("that is too much for one order: give fewer or shorter patterns")]
    TooLong,
    #[error("a file that is sent can have at most 64 MiB")]
    TooLarge,
    #[error(
        "archives have no room for more open orders, or for their files: see `blindmesh orders`, and cancel some"
    )]
    NoRoom,
    #[error("the mesh's keys are being changed after a removal: run `blindmesh sync`, and try again")]
    NoGeneration,
    #[error(
        "this laptop's disk did not take the order. It may still be sent while the node runs: see `blindmesh orders`"
    )]
    Unsaved,
    #[error(
        "this laptop has given no order {0} that is still open there. Only its author can cancel one, and any admin can override it"
    )]
    NotOpen(String),
    #[error("the gateway has not taken the question: {0}")]
    NoDiagnosis(String),
}

/// What a wait for the archives is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Errand {
    /// The latest mail, both ways.
    Mail,
    /// That, and for archives to have this laptop's files.
    Uploads,
    /// Those, and for this machine to have theirs, so that a courier can carry them.
    Everything,
}

impl Office {
    pub(crate) fn open(reader: Arc<LazyReader>, store: LocalStore, driver: Arc<Driver>) -> Arc<Self> {
        // A guest is sent no mail, since it could take a transcript to a removed analyst.
        if driver.cx().role != Role::Guest {
            driver.with_engine(|engine, _| engine.open_mailbag());
        }
        Arc::new(Self { signing: tokio::sync::Mutex::default(), reader, store, driver })
    }

    pub(crate) fn start(self: &Arc<Self>) {
        self.driver.with_engine(|engine, _| engine.describe_program(this_program()));
        if self.driver.cx().role == Role::Analyst {
            let (mut news, office) = (self.driver.order_news(), self.clone());
            news.mark_changed();
            self.driver.cx().tasks.spawn(async move {
                while news.changed().await.is_ok() {
                    office.seal_what_awaits_keys().await;
                    // Keys come one by one as a fleet is upgraded, and each look takes the whole mailbag.
                    sleep(Duration::from_millis(250)).await;
                }
            });
        }
    }

    /// Orders gateways to change some settings, for a while or for good.
    pub async fn set(
        &self,
        gateways: Vec<MachineId>,
        settings: Vec<Setting>,
        lasting: Option<Duration>,
    ) -> Result<Given> {
        settings.iter().try_for_each(Setting::check).map_err(OrderError::BadValue)?;
        self.give(gateways, Task::Set { settings, for_s: lasting.map(|it| it.as_secs()) }, None).await
    }

    /// Returns a gateway's diagnosis once that is here, and ends the order that asked for it.
    ///
    /// If this laptop has no question in force, it asks, but only once for each `asked`.
    pub async fn diagnose(
        self: &Arc<Self>,
        gateway: MachineId,
        asked: &mut Option<String>,
    ) -> Result<Option<Diagnosis>> {
        let (signer, office) = (&self.driver.cx().signer, self.clone());
        let (secret, fleet) = (OrderSecret::of(signer), blocking(move || office.fleet()).await);
        let setting = Setting { key: DIAGNOSIS, value: Value::Key(secret.key().0) };
        let (me, orders) = (self.driver.name_of(signer.id()), fleet.orders_to(gateway));
        let question = orders.iter().rfind(|it| {
            it.by == me
                && it.set.contains_key(setting.name())
                && matches!(it.state, OrderState::Waiting | OrderState::Applied)
        });
        let Some(question) = question else {
            let Some(label) = asked else {
                *asked = Some(self.set(vec![gateway], vec![setting], Some(QUESTION_LASTS)).await?.order);
                return Ok(None);
            };
            let why = match orders.iter().find(|it| it.order == *label).map(|it| (it.state, &it.why)) {
                Some((OrderState::Refused, why)) => why.clone().unwrap_or_default(),
                Some((OrderState::Expired, _)) => {
                    "its clock has jumped ahead by over a week: ask again".to_owned()
                }
                // Another admin's question may end first.
                _ => return Ok(None),
            };
            return Err(OrderError::NoDiagnosis(why).into());
        };
        let sealed = self.bag().description(gateway).and_then(|it| it.diagnosis.clone());
        let sealed = sealed.filter(|it| it.order.label() == question.order);
        let answer = sealed.and_then(|it| Diagnosis::open(&it, &secret, signer.mesh(), gateway));
        if answer.is_some() {
            self.cancel(vec![gateway], &question.order).await?;
        }
        Ok(answer)
    }

    /// Orders a file delivered to gateways.
    pub async fn send(&self, gateways: Vec<MachineId>, name: String, contents: Vec<u8>) -> Result<Given> {
        check_file_name(&name).map_err(OrderError::BadValue)?;
        if contents.len() as u64 > MAX_FILE_BYTES {
            return Err(OrderError::TooLarge.into());
        }
        let cx = self.driver.cx().clone();
        let (file, attachment, pieces) = blocking(move || {
            Secrets::of(&cx.folder).refuse_in(&contents, &mut Default::default())?;
            attachment::seal(&cx.signer, name, &contents)
        })
        .await?;
        self.give(gateways, Task::Send(file), Some((attachment, pieces))).await
    }

    async fn give(
        &self,
        gateways: Vec<MachineId>,
        task: Task,
        file: Option<(Attachment, Vec<u8>)>,
    ) -> Result<Given> {
        self.expect_admin()?;
        let _turn = self.signing.lock().await;
        let (bag, roster, signer) = (self.bag(), self.driver.roster(), self.driver.cx().signer.clone());
        let generation = roster.current_generation().ok_or(OrderError::NoGeneration)?;
        let readers = roster.generation_key(generation).ok_or(OrderError::NoGeneration)?;

        let id = OrderId { author: signer.id(), serial: next_serial(&bag, signer.id()) };
        let precedence = next_precedence(&bag).max(id.serial);
        let said = minicbor::to_vec(Instruction { given_at_s: clock().as_secs(), precedence, task })
            .expect("a Vec takes any write");
        if said.len() + SEAL_BYTES > SEALED_ORDER_BYTES {
            return Err(OrderError::TooLong.into());
        }
        let sealed = readers.seal(&said, &id.transcript_context(signer.mesh()), &mut OsEntropy).into();
        let transcript =
            Mail::sign(&signer, Paper::Transcript(Transcript { id, generation, sealed, precedence }));

        let disk = self.store.disk().clone();
        let sign_all = move || {
            // First, so that no crash leaves an order whose file is nowhere.
            file.iter().try_for_each(|(attachment, pieces)| spool::write(&*disk, *attachment, 0, pieces))?;
            let attachment = file.map(|it| it.0);
            let order_to = |gateway| {
                let ours = bag.orders_to(gateway).map(|it| it.0.id).filter(|it| it.author == id.author);
                let order = Order {
                    id,
                    gateway,
                    stage: Stage::Unsealed,
                    prev: ours.map(|it| it.serial).max(),
                    attachment,
                };
                Mail::sign(&signer, Paper::Order(sealed_order(&bag, &signer, &order, &said).unwrap_or(order)))
            };
            Ok::<_, Error>(Vec::from_iter([transcript].into_iter().chain(gateways.into_iter().map(order_to))))
        };
        self.post(id.label(), blocking(sign_all).await?).await
    }

    /// Takes back one of this laptop's orders, at those of these gateways at which it is still open.
    pub async fn cancel(&self, gateways: Vec<MachineId>, label: &str) -> Result<Given> {
        self.expect_admin()?;
        let _turn = self.signing.lock().await;
        let (bag, signer, reader) = (self.bag(), self.driver.cx().signer.clone(), self.reader.clone());
        let lapsed = self.driver.with_engine(|engine, _| engine.lapsed_mail());
        let bag = Mailbag::from_iter(lapsed.into_iter().chain(bag.iter().cloned()));
        let (wanted, drawer) = (label.to_owned(), Mailbag::from_iter(self.drawer()));
        let cancel_all = move || {
            let mut instructions = BTreeMap::new();
            let mut instruction_of = |id| {
                let open = || {
                    minicbor::decode(&open_transcript(
                        &reader,
                        signer.mesh(),
                        bag.get(Slot::Transcript(id))?,
                    )?)
                    .ok()
                };
                instructions.entry(id).or_insert_with(open).clone()
            };
            let mut mail = Vec::new();
            for gateway in gateways {
                let ours = open_orders(&bag, signer.id(), gateway);
                let mut cancelled = cancellations(&ours, &wanted, &mut instruction_of);
                let unknown = drawer.orders_to(gateway).map(|it| it.0).filter(|it| it.id.label() == wanted);
                cancelled.extend(unknown.map(|it| Order {
                    stage: Stage::Cancelled,
                    attachment: None,
                    ..*it
                }));
                mail.extend(cancelled.into_iter().map(|order| Mail::sign(&signer, Paper::Order(order))));
            }
            mail
        };
        let mail = blocking(cancel_all).await;
        if mail.is_empty() {
            return Err(OrderError::NotOpen(label.to_owned()).into());
        }
        self.post(label.to_owned(), mail).await
    }

    async fn post(&self, order: String, mail: Vec<Mail>) -> Result<Given> {
        self.driver.with_engine(|engine, now| engine.post(now, &mail)).or(Err(OrderError::NoRoom))?;
        let mut is_saved = None;
        let has_ended = || {
            is_saved = self.state().is_saved;
            is_saved.is_some()
        };
        self.driver.wait_until(Duration::MAX, has_ended).await;
        if is_saved != Some(true) {
            return Err(OrderError::Unsaved.into());
        }
        let roster = self.driver.roster();
        let stations_where = |is_so: fn(&Order) -> bool| {
            let orders = mail.iter().filter_map(Mail::order).filter(|it| is_so(it));
            let mut names = Vec::from_iter(orders.map(|it| roster.station_of(it.gateway).name.to_string()));
            names.sort();
            names.dedup();
            names
        };
        Ok(Given {
            order,
            stations: stations_where(|_| true),
            awaiting_key: stations_where(|it| it.stage == Stage::Unsealed),
        })
    }

    /// Seals this laptop's orders to the gateways whose keys have come since. What fails is tried again at the next sync.
    pub(crate) async fn seal_what_awaits_keys(&self) {
        let _turn = self.signing.lock().await;
        let (bag, signer, reader) = (self.bag(), self.driver.cx().signer.clone(), self.reader.clone());
        if !bag.iter().filter_map(Mail::order).any(|it| it.awaits_seal_by(signer.id())) {
            return;
        }
        let seal_all = move || {
            let (mut transcripts, mut mail) = (BTreeMap::new(), Vec::new());
            for order in bag.iter().filter_map(Mail::order).filter(|it| it.awaits_seal_by(signer.id())) {
                let said = transcripts.entry(order.id).or_insert_with(|| {
                    open_transcript(&reader, signer.mesh(), bag.get(Slot::Transcript(order.id))?)
                });
                let sealed = said.as_ref().and_then(|said| sealed_order(&bag, &signer, order, said));
                mail.extend(sealed.map(|order| Mail::sign(&signer, Paper::Order(order))));
            }
            mail
        };
        let mail = blocking(seal_all).await;
        if !mail.is_empty() {
            self.driver.with_engine(|engine, now| engine.post(now, &mail)).ok();
        }
    }

    /// Trades mail with the archives in reach, until that is done or has stood still for as long as `patience`.
    /// Says whether three of them have all of this laptop's.
    pub async fn settle(&self, errand: Errand, patience: Duration) -> bool {
        if self.driver.cx().role == Role::Guest {
            return true;
        }
        self.driver.with_engine(|engine, now| engine.refresh_mailbag(now));
        if !self.wait(patience, |it| it.is_in_step).await {
            return false;
        }
        self.seal_what_awaits_keys().await;
        let is_done = |it: PostalState| {
            it.is_in_step
                && !(errand >= Errand::Uploads && it.is_uploading)
                && !(errand == Errand::Everything && it.is_downloading)
        };
        self.wait(patience, is_done).await && self.state().is_kept
    }

    async fn wait(&self, patience: Duration, is_done: impl Fn(PostalState) -> bool) -> bool {
        let mut last = self.state();
        while !is_done(last) {
            let has_moved =
                || std::mem::replace(&mut last, self.state()).progress != last.progress || is_done(last);
            if !self.driver.wait_until(patience, has_moved).await {
                break;
            }
        }
        is_done(last)
    }

    /// What this machine knows of the others, and of the orders. It blocks for a moment for each transcript.
    pub fn fleet(&self) -> Fleet {
        let lapsed = self.driver.with_engine(|engine, _| engine.lapsed_mail());
        let signer = &self.driver.cx().signer;
        let open = |mail: &Mail| minicbor::decode(&open_transcript(&self.reader, signer.mesh(), mail)?).ok();
        Fleet::new(signer.id(), self.driver.roster(), self.bag(), lapsed, self.drawer(), open)
    }

    /// Fails unless this machine may give orders.
    pub fn expect_admin(&self) -> Result<()> {
        let cx = self.driver.cx();
        if self.driver.roster().is_admin(cx.signer.id()) {
            Ok(())
        } else {
            Err(AdminError::NotAdmin(cx.name.clone()).into())
        }
    }

    pub(crate) fn bag(&self) -> Mailbag {
        self.driver.with_engine(|engine, _| engine.mailbag().cloned().unwrap_or_default())
    }

    pub(crate) fn drawer(&self) -> Vec<Mail> {
        self.driver.with_engine(|engine, _| engine.mail_in_drawer())
    }

    fn state(&self) -> PostalState {
        self.driver.with_engine(|engine, now| engine.postal_state(now))
    }
}

/// An admin's open orders to a gateway, in order. One that only the gateway still has is given by its id alone.
fn open_orders(bag: &Mailbag, author: MachineId, gateway: MachineId) -> Vec<Order> {
    let lines = bag.description(gateway).into_iter().flat_map(|it| it.docket.lines());
    let listed = lines.filter(|it| it.1.is_open()).map(|(id, _)| Order {
        id,
        gateway,
        stage: Stage::Unsealed,
        prev: None,
        attachment: None,
    });
    let all = listed.chain(bag.orders_to(gateway).map(|it| it.0.clone())).filter(|it| it.id.author == author);
    BTreeMap::from_iter(all.map(|it| (it.id, it))).into_values().collect()
}

/// What cancels one of an admin's open orders to a gateway, which are given in order.
///
/// The orders that it replaces go with it. They have ended at any gateway that has had it, and must not stand at one that has not.
fn cancellations(
    orders: &[Order],
    label: &str,
    instruction_of: &mut dyn FnMut(OrderId) -> Option<Instruction>,
) -> Vec<Order> {
    let Some(target) = orders.iter().map(|it| it.id).find(|id| id.label() == label) else {
        return Vec::new();
    };
    let opened = orders.iter().filter(|it| it.stage != Stage::Cancelled).filter_map(|it| {
        Some(OpenOrder {
            id: it.id,
            instruction: instruction_of(it.id)?,
            attachment: it.attachment,
            taken_at_s: None,
            ran_ms: None,
            suspended_by: None,
            backdated_by: None,
        })
    });
    let replaced = Standing::replaced_through(target, opened.collect());
    // It still waits for the last order that is open, or a floor could pass over that. It does not for one that has been lost.
    let prevs = [None].into_iter().chain(orders.iter().map(|it| Some(it.id.serial)));
    let ending = orders.iter().zip(prevs).filter(|(it, _)| it.id == target || replaced.contains(&it.id));
    ending.map(|(it, prev)| Order { stage: Stage::Cancelled, prev, attachment: None, ..*it }).collect()
}

/// `None` until the gateway has told a key.
fn sealed_order(bag: &Mailbag, signer: &blindmesh_seal::Signer, order: &Order, said: &[u8]) -> Option<Order> {
    let key = bag.description(order.gateway)?.station?.key;
    let sealed = key.seal(said, &order.id.context_for(signer.mesh(), order.gateway), &mut OsEntropy).ok()?;
    Some(Order { stage: Stage::Sealed(sealed.into()), ..*order })
}

fn open_transcript(reader: &LazyReader, mesh: blindmesh_seal::MeshId, mail: &Mail) -> Option<Vec<u8>> {
    let Paper::Transcript(Transcript { id, generation, sealed, .. }) = mail.paper() else { return None };
    reader.get().ok()?.generation_key(*generation)?.open_bytes(sealed, &id.transcript_context(mesh))
}

/// The time in microseconds, unless this admin has used a greater serial. So a laptop that has lost its disk uses none twice.
fn next_serial(bag: &Mailbag, author: MachineId) -> u64 {
    let serial_in = |mail: &Mail| match mail.paper() {
        Paper::Order(Order { id, .. }) | Paper::Transcript(Transcript { id, .. }) if id.author == author => {
            id.serial
        }
        // A gateway's word does not count, since a stolen one could use up the serials.
        _ => 0,
    };
    let mut random = [0; 1];
    OsEntropy.fill(&mut random);
    let by_clock =
        clock().saturating_sub(Duration::from_secs(START_OF_2020)).as_micros().try_into().unwrap_or(0);
    bag.iter().map(serial_in).fold(by_clock, u64::max).saturating_add(1 + u64::from(random[0]))
}

fn next_precedence(bag: &Mailbag) -> u64 {
    let precedence = |mail: &Mail| if let Paper::Transcript(it) = mail.paper() { it.precedence } else { 0 };
    bag.iter().map(precedence).max().unwrap_or(0).saturating_add(1)
}
