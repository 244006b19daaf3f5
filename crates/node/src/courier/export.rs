//! Writing a courier's file: the roster, what others need to hear of their own batches, and what waits in the outbox.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::{Entropy, OsEntropy};
use blindmesh_store::{Cut, CutBodies, LargeFile, Outbox, OutboxCursor};
use blindmesh_sync::courier::{Entry, Letter, last_batches};
use blindmesh_sync::orders::{Mail, spool};
use blindmesh_sync::{Embargo, Engine, Now, StartCheck};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::Courier;
use super::dir::CourierDir;
use crate::orders::{Office, Orders};
use crate::threads::blocking;
use crate::walk::{OutboxWalk, if_intact};
use crate::{Error, Result};

const PIECE_BYTES: usize = 256 << 10;
/// If no archive has been heard by then, there is no link.
const TO_CONNECT: Duration = Duration::from_secs(10);
/// How long the check may take over a link that works.
const TO_CHECK: Duration = Duration::from_secs(120);
const LOOK: Duration = Duration::from_millis(10);

/// What went into a file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Exported {
    /// This machine's objects that are not yet replicated.
    pub objects: u64,
    /// Other machines' batches, each with three receipts.
    pub receipts: u64,
    /// Open orders, each to one gateway.
    #[serde(default)]
    pub orders: u64,
    /// Files of those that this machine does not have whole, and so are left out.
    #[serde(default)]
    pub missing_files: u64,
    /// Those that are left out because the file would have grown beyond the size that was asked for.
    #[serde(default)]
    pub unfit_files: u64,
    /// The file's length.
    pub bytes: u64,
    /// This machine's objects that have rotted here, and so are in no file, until they are written off.
    pub lost: u64,
    /// Whether this archive keeps a share, and the file may not show where the logs outside that end.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_logs: bool,
    /// Why the watched folders may have more than the file, if they may.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_saved: Option<String>,
}

struct Export<'a> {
    courier: &'a Courier,
    file: mpsc::Sender<Vec<u8>>,
    done: Exported,
}

impl Courier {
    /// Makes the check that comes after each start, so that a disk which was put back exports nothing to a removed laptop.
    /// It awaits `going_online` only if the check is needed. With no link it cannot be made, and the export goes ahead.
    /// Says whether the file may carry data. It may not if there was none to check for, whatever is saved meanwhile.
    pub async fn check_roster<E: From<Error>>(
        &self,
        going_online: impl Future<Output = Result<(), E>>,
    ) -> Result<bool, E> {
        if let Some(saver) = &self.saver {
            saver.gather().await;
        }
        let is_offline = !self.driver.is_started();
        let begin = |engine: &mut Engine, now| (engine.begin_start_check(now, is_offline), now);
        let (is_needed, since) = self.driver.with_engine(begin);
        if is_needed {
            going_online.await?;
        } else {
            return match self.driver.with_engine(|engine, now| engine.start_check(now, since)) {
                StartCheck::Out => Err(Error::UncheckedSinceOut.into()),
                check => Ok(check == StartCheck::Passed),
            };
        }
        let (began, mut has_link) = (tokio::time::Instant::now(), false);
        while began.elapsed() < TO_CHECK {
            match self.driver.with_engine(|engine, now| engine.start_check(now, since)) {
                StartCheck::Passed => return Ok(true),
                StartCheck::NoData => return Ok(false),
                StartCheck::TooFewAnswer => break,
                StartCheck::Out => return Err(Error::UncheckedSinceOut.into()),
                StartCheck::Asking => has_link = true,
                StartCheck::NoLink if !has_link => return Ok(true),
                StartCheck::Dialling if !has_link && began.elapsed() > TO_CONNECT => return Ok(true),
                StartCheck::NoLink | StartCheck::Dialling => {}
            }
            tokio::time::sleep(LOOK).await;
        }
        Err(Error::UncheckedStart.into())
    }

    /// Sends a courier's file, a part at a time. This publishes, under the roster that the node has now.
    ///
    /// No batch is begun once the file has `enough_bytes`. The objects stay here until their receipts come.
    pub async fn export(
        &self,
        file: mpsc::Sender<Vec<u8>>,
        enough_bytes: u64,
        may_carry_data: bool,
    ) -> Result<Exported> {
        if let Some(saver) = &self.saver {
            saver.gather().await;
        }
        self.check_for_losses().await?;
        let lacks_logs = !self.fetch_frontiers_beyond_share().await;
        let heads = self.dir.run(CourierDir::heads_of_receipts).await?;
        let count_lost = || self.store.count_in_outboxes(Outbox::lost_not_written_off);
        let lost_before = count_lost();
        let (cursors, mut letter) =
            self.unless_embargoed(|engine, now| (engine.begin_export(now), engine.letter(&heads))).await?;
        if let Orders::Station(station) = &self.orders {
            letter.description = station.description().await.map(|it| it.bytes().to_vec().into());
        }
        let mut export = Export { courier: self, file, done: Exported::default() };
        // Twice, since nothing else in the file matters as much.
        let mut number = [0; 4];
        OsEntropy.fill(&mut number);
        let numbered = |mut letter: Letter| {
            letter.export = Some(u32::from_le_bytes(number));
            Entry::Letter(letter)
        };
        let letter = numbered(letter);
        export.write(&letter).await?;
        export.write(&letter).await?;
        export.write_proofs().await?;
        export.write_frontiers().await?;
        if let Orders::Office(office) = &self.orders {
            export.write_orders(office, enough_bytes).await?;
        }
        export.write_upgrades(enough_bytes).await?;
        for cursor in cursors.into_iter().filter(|_| may_carry_data) {
            export.write_outbox(cursor, enough_bytes).await?;
        }
        let lost = count_lost();
        if lost > 0 || lost_before > 0 {
            // This export may be what has found them, or read them after all, and then the first letter's alarm is out of date.
            export.write(&numbered(self.unless_embargoed(|engine, _| engine.letter(&heads)).await?)).await?;
        }
        for account in self.unless_embargoed(|engine, _| engine.accounts_for_export()).await? {
            export.write(&Entry::Parcel(account)).await?;
        }
        export.write(&Entry::End { objects: export.done.objects }).await?;
        Ok(Exported { lost, lacks_logs, ..export.done })
    }

    /// Takes a step of an export, once any removal is on the disk.
    async fn unless_embargoed<T>(&self, step: impl Fn(&mut Engine, Now) -> T) -> Result<T> {
        loop {
            let outcome = self.driver.with_engine(|engine, now| match engine.embargo() {
                Some(embargo) => Err(embargo),
                None => Ok(step(engine, now)),
            });
            match outcome {
                Err(Embargo::Storing) => self.driver.roster_is_stored().await?,
                outcome => return outcome.map_err(Error::Embargo),
            }
        }
    }
}

impl Export<'_> {
    async fn write(&mut self, entry: &Entry) -> Result<()> {
        let bytes = entry.to_bytes();
        self.done.bytes += bytes.len() as u64;
        self.file.send(bytes).await.or(Err(Error::Stopped))
    }

    async fn write_frontiers(&mut self) -> Result<()> {
        let Courier { store, driver, .. } = self.courier;
        let (roster, mut saved) = (driver.roster(), self.courier.saved_frontiers().await);
        let members = roster.machines().map(|machine| machine.id).filter(|&id| roster.member(id).is_some());
        for producer in Vec::from_iter(members.filter(|&id| id != driver.cx().signer.id())) {
            // If they cannot be read now, the file goes without. That can cost a warning, and no data.
            let listed = || store.read_here(|store| last_batches(store, producer)).unwrap_or_default();
            for proof in saved.remove(&producer).unwrap_or_else(listed) {
                self.write(&Entry::Proof(proof)).await?;
            }
        }
        Ok(())
    }

    async fn write_orders(&mut self, office: &Office, enough_bytes: u64) -> Result<()> {
        office.seal_what_awaits_keys().await;
        let bag = office.bag();
        self.done.orders = bag.iter().filter_map(Mail::order).count() as u64;
        for entry in super::orders::entries_of(&bag, &office.drawer()) {
            self.write(&entry).await?;
        }
        for file in Vec::from_iter(bag.attachments()) {
            if self.done.bytes + file.size > enough_bytes {
                self.done.unfit_files += 1;
                continue;
            }
            for offset in (0..file.size).step_by(spool::MOST_PIECES as usize * spool::PIECE_BYTES) {
                let disk = self.courier.store.disk().clone();
                let Some(pieces) =
                    blocking(move || spool::read(&*disk, file, offset, spool::MOST_PIECES)).await
                else {
                    self.done.missing_files += 1;
                    break;
                };
                self.write(&Entry::Attached { file, offset, pieces }).await?;
            }
        }
        Ok(())
    }

    async fn write_upgrades(&mut self, enough_bytes: u64) -> Result<()> {
        let (Some(entry), spools) = self.courier.upgrades_to_export().await else { return Ok(()) };
        self.write(&entry).await?;
        for patch in spools {
            if self.done.bytes + patch.size > enough_bytes {
                self.done.unfit_files += 1;
                continue;
            }
            for offset in (0..patch.size).step_by(spool::MOST_PIECES as usize * spool::PIECE_BYTES) {
                let read =
                    self.courier.upgrades.shelf().run(move |it| it.read(patch, offset, spool::MOST_PIECES));
                let Some(pieces) = read.await else {
                    self.done.missing_files += 1;
                    break;
                };
                self.write(&Entry::Patch { file: crate::upgrade::file_of(patch), offset, pieces }).await?;
            }
        }
        Ok(())
    }

    async fn write_proofs(&mut self) -> Result<()> {
        let (dir, roster) = (&self.courier.dir, self.courier.driver.roster());
        // Its producer would refuse it. The batch comes in that one's next file, and gets new receipts.
        let is_outdated =
            |entry: &Entry| matches!(entry, Entry::Proof(proof) if proof.lacks_signers(&roster));
        for name in dir.run(CourierDir::names).await? {
            if let Some(proof) = dir.run(move |dir| dir.read(&name)).await.filter(|it| !is_outdated(it)) {
                self.write(&proof).await?;
                self.done.receipts += 1;
            }
        }
        Ok(())
    }

    async fn write_outbox(&mut self, mut cursor: OutboxCursor, enough_bytes: u64) -> Result<()> {
        let Some(outbox) = self.courier.store.outboxes().and_then(|all| all.at(cursor.position)) else {
            return Ok(());
        };
        self.write_strays(outbox, enough_bytes).await?;
        for end in self.courier.driver.with_engine(|engine, _| engine.export_ends(outbox.priority())) {
            let mut walk = OutboxWalk::new([outbox], cursor.position..end);
            while self.done.bytes < enough_bytes
                && let Some(cut) = walk.next().await?
            {
                cursor = self.write_cut(outbox, &cut, cursor).await?;
            }
        }
        Ok(())
    }

    async fn write_strays(&mut self, outbox: &Arc<Outbox>, enough_bytes: u64) -> Result<()> {
        let (reviewed, mut cursor) = (outbox.clone(), OutboxCursor::default());
        blocking(move || reviewed.review()).await;
        while self.done.bytes < enough_bytes {
            let (cutting, from) = (outbox.clone(), cursor.position);
            let Some(cut) = blocking(move || cutting.cut_strays(from, usize::MAX)).await else { break };
            cursor = self.write_cut(outbox, &cut, cursor).await?;
        }
        Ok(())
    }

    /// Writes a batch that may follow `before`, unless its body is harmed, and says where it ends.
    async fn write_cut(
        &mut self,
        outbox: &Arc<Outbox>,
        cut: &Cut,
        before: OutboxCursor,
    ) -> Result<OutboxCursor> {
        let positions = cut.positions();
        let mut after = OutboxCursor { position: positions.end, prev: None };
        if let CutBodies::Large(file) = &cut.bodies
            && !self.write_pieces(outbox, file).await?
        {
            return Ok(after);
        }
        let prev = before.prev.filter(|_| before.position == positions.start);
        let (reading, keeping) = (outbox.clone(), outbox.clone());
        let earlier = blocking(move || reading.covered(positions.start)).await;
        let sign = |engine: &mut Engine, _| engine.sign_for_export(cut, prev, earlier.clone());
        if let Some((batch, cover, parcel)) = self.courier.unless_embargoed(sign).await? {
            after.prev = Some(batch.id());
            if let Some(cover) = cover {
                // A full card must still be able to export.
                blocking(move || keeping.keep_covered(positions.start, &batch, &cover)).await.ok();
            }
            self.write(&Entry::Parcel(parcel)).await?;
            self.done.objects += positions.end - positions.start;
        }
        Ok(after)
    }

    /// False if the object is harmed.
    async fn write_pieces(&mut self, outbox: &Arc<Outbox>, file: &LargeFile) -> Result<bool> {
        let size = file.size();
        for offset in (0..size).step_by(PIECE_BYTES) {
            let (outbox, file) = (outbox.clone(), file.clone());
            let Some(bytes) =
                if_intact(blocking(move || outbox.read_large(&file, offset, PIECE_BYTES)).await)?
            else {
                return Ok(false);
            };
            self.write(&Entry::Piece { size, offset, bytes }).await?;
        }
        Ok(true)
    }
}
