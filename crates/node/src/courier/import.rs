//! Reading a courier's file. Each entry is taken or refused alone.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::{Batch, MachineId};
use blindmesh_store::outbox::MAX_NEWS;
use blindmesh_store::{LargeFile, LargeWriter};
use blindmesh_sync::courier::{Entry, Found, Letter, Parcel, Proof, Rejection, Scanner};
use bytes::Bytes;
use tokio::sync::oneshot;

use super::Courier;
use super::deliver::Deliverer;
use super::report::{Imported, Tally};
use crate::orders::TripId;
use crate::threads::blocking;
use crate::{Error, Result, Role};

/// The files of one command. A gateway carries out their orders when it is finished, and none if it is dropped.
pub struct Imports {
    courier: Courier,
    trip: TripId,
}

/// The import of one file.
pub struct Import {
    courier: Courier,
    trip: TripId,
    scanner: Scanner,
    deliverer: Deliverer,
    /// The pieces of a large object, for as long as none is missing.
    large: Option<LargeWriter>,
    /// The last batches of this machine's runs, if the file says that it has too many.
    crowded_ends: Vec<Batch>,
    /// Whether the file has a gateway's alarm of a loss, which may have no other way to the archives.
    tells_of_loss: bool,
    /// The last letter of each machine that has signed one.
    letters: BTreeMap<MachineId, Letter>,
    tally: Tally,
}

impl Courier {
    /// Begins to import some files.
    pub fn imports(&self) -> Imports {
        Imports { courier: self.clone(), trip: TripId::default() }
    }
}

impl Imports {
    /// Waits until the files' orders have been carried out. It fails if the card has not taken them.
    pub async fn finish(self) -> Result<()> {
        self.courier.finish_orders(self.trip).await?;
        self.courier.finish_upgrades().await;
        Ok(())
    }

    /// Begins to import a courier's file.
    ///
    /// If it has objects, a loss or a question for the archives, `needs_link` is told, and the node must then be started. They
    /// are given up on once nothing has moved for as long as `stall_timeout`.
    pub async fn import(&self, stall_timeout: Duration, needs_link: oneshot::Sender<()>) -> Import {
        Import {
            deliverer: Deliverer::new(&self.courier, stall_timeout, needs_link).await,
            courier: self.courier.clone(),
            trip: self.trip.clone(),
            scanner: Scanner::default(),
            large: None,
            crowded_ends: Vec::new(),
            tells_of_loss: false,
            letters: BTreeMap::new(),
            tally: Tally::default(),
        }
    }
}

impl Import {
    /// Takes the file's next bytes. It is as slow as the link.
    pub async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.scanner.push(bytes);
        self.take_entries().await
    }

    /// Waits for the last receipts.
    pub async fn finish(mut self) -> Result<Imported> {
        self.scanner.end();
        self.take_entries().await?;
        self.join_a_run().await;
        self.deliverer.finish().await?;
        self.tally.is_loss_untold = !self.deliverer.accounts.is_empty()
            || self.tells_of_loss && !self.deliverer.pass_on_report().await?;
        for letter in self.letters.values() {
            self.courier.driver.with_engine(|engine, now| engine.take_announcements(now, letter));
        }
        self.tally.is_unannounced = !self.deliverer.announce().await?;
        let status = self.courier.driver.with_engine(|engine, now| engine.status(now));
        self.tally.report(self.deliverer.delivered, status.objects.unreplicated)
    }

    /// If the disk fails, the gateway only adds a run.
    async fn join_a_run(&mut self) {
        let Some(outboxes) = self.courier.store.outboxes().filter(|_| !self.crowded_ends.is_empty()).cloned()
        else {
            return;
        };
        let settle =
            move || Vec::from_iter(outboxes.iter().filter_map(|it| Some(it.settle().ok()?.position)));
        let settled = blocking(settle).await;
        self.courier.driver.with_engine(|engine, now| engine.join_one_of(now, &self.crowded_ends, &settled));
    }

    async fn take_entries(&mut self) -> Result<()> {
        while let Some(found) = self.scanner.scan() {
            self.tally.note(&found);
            match found {
                Found::Entry(Entry::Letter(letter)) => {
                    self.take_letter(letter.clone()).await?;
                    self.courier.driver.with_engine(|engine, now| engine.take_alarms(now, &letter));
                    self.courier.take_description(&letter);
                    if let Some(loss) = letter.earlier_loss() {
                        self.take_parcel(loss).await?;
                    }
                    self.tells_of_loss |= letter.tells_of_loss()
                        && self
                            .courier
                            .driver
                            .roster()
                            .member(letter.author)
                            .is_some_and(|it| it.role == Role::Gateway);
                    if letter.is_signed() && self.courier.driver.roster().machine(letter.author).is_some() {
                        self.letters.insert(letter.author, letter);
                    }
                }
                Found::Entry(Entry::Piece { size, offset, bytes }) => {
                    self.take_piece(size, offset, bytes).await?
                }
                Found::Entry(Entry::Parcel(parcel)) => self.take_parcel(parcel).await?,
                Found::Entry(Entry::Proof(proof)) => self.take_proof(proof),
                Found::Entry(Entry::Mail(mail)) => {
                    self.tally.orders += self.courier.take_mail(&self.trip, mail).await
                }
                Found::Entry(Entry::Attached { file, offset, pieces }) => {
                    self.courier.take_pieces(file, offset, pieces).await
                }
                Found::Entry(Entry::Upgrades { protocol, rollouts, reports }) => {
                    self.courier.take_upgrades(protocol, rollouts, reports).await?
                }
                Found::Entry(Entry::Patch { file, offset, pieces }) => {
                    self.courier.take_patch(file, offset, pieces).await?
                }
                Found::Entry(Entry::End { .. }) | Found::Damage(_) => {}
            }
        }
        Ok(())
    }

    /// A file repeats its letter, but a stream may have several files, so each is taken.
    async fn take_letter(&mut self, letter: Letter) -> Result<()> {
        if letter.author == self.courier.driver.cx().signer.id() {
            return Err(Error::OwnCourierFile);
        }
        let records = || self.courier.driver.roster().record_count() as u64;
        let before = records();
        let taken = self.courier.driver.with_engine(|engine, now| engine.take_letter(now, &letter));
        if taken == Err(Rejection::OtherMesh) {
            return Err(Error::ForeignCourierFile);
        }
        self.courier.driver.roster_is_stored().await?;
        let author = letter.is_signed().then(|| self.courier.driver.name_of(letter.author));
        self.tally.note_letter(author, records() - before, taken);
        if letter.is_signed() {
            for (author, start) in Vec::from_iter(letter.all_waiting().map(|log| (letter.author, log.start)))
            {
                self.courier.dir.run(move |dir| dir.drop_before(author, start)).await?;
            }
        }
        Ok(())
    }

    async fn take_piece(&mut self, size: u64, offset: u64, bytes: Bytes) -> Result<()> {
        let mut large = self.large.take().filter(|large| large.size() == offset);
        if offset == 0 && self.deliverer.make_room().await? {
            large = Some(self.courier.dir.run(move |dir| dir.begin_large(size)).await?);
        }
        if let Some(mut large) = large.filter(|_| offset + bytes.len() as u64 <= size) {
            self.large = Some(blocking(move || large.append(&bytes).map(|()| large)).await?);
        }
        Ok(())
    }

    async fn take_parcel(&mut self, parcel: Parcel) -> Result<()> {
        let roster = self.courier.driver.roster();
        let batch = match parcel.batch(&roster) {
            Ok(batch) => batch,
            Err(Rejection::OtherVersion(version)) => return Err(Error::CourierFileVersion(version)),
            // Its objects count as missing, since a batch with a bad signature does not say how many it has.
            Err(_) => return Ok(()),
        };
        let objects = u64::from(batch.objects());
        self.deliverer.accounts.extend(batch.account().map(|_| batch.id()));
        if !self.deliverer.make_room().await? {
            self.tally.for_archives += objects;
            return Ok(());
        }
        let producer = self.courier.driver.name_of(batch.producer());
        match parcel.check(batch, self.finish_large().await?, &roster) {
            Ok(parcel) => {
                self.deliverer.deliver(parcel).await?;
                self.tally.for_archives += objects;
            }
            Err(rejection) => self.tally.refuse(&producer, objects, rejection),
        }
        Ok(())
    }

    async fn finish_large(&mut self) -> Result<Option<LargeFile>> {
        let Some(large) = self.large.take() else { return Ok(None) };
        Ok(Some(self.courier.driver.cx().tasks.long_job(move || large.finish()).await?))
    }

    /// A file has batches of many machines, so the signature is checked only on our own.
    fn if_own(&self, batch: Bytes) -> Option<Batch> {
        let me = &self.courier.driver.cx().signer;
        let parsed = Batch::parse_trusted(me.mesh(), batch.clone()).ok()?;
        if parsed.producer() == me.id() { Batch::verify(me.mesh(), batch).ok() } else { None }
    }

    fn take_proof(&mut self, Proof { batch, receipts, crowd }: Proof) {
        let Some(batch) = self.if_own(batch) else { return };
        if receipts.is_empty() {
            if crowd.is_some() && batch.account().is_none() && self.crowded_ends.len() < MAX_NEWS {
                self.crowded_ends.push(batch.clone());
            }
            return self
                .courier
                .driver
                .with_engine(|engine, now| engine.take_frontier(now, &batch, crowd.is_some()));
        }
        let taken =
            self.courier.driver.with_engine(|engine, now| engine.take_receipts(now, &batch, receipts));
        // An account whose receipts do not count only goes in the next file again.
        if batch.account().is_none() {
            self.tally.note_proof(batch.reference().positions(), taken);
        }
    }
}
