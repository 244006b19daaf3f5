//! One object on its way in. Only ciphertext ever leaves memory.

use std::sync::Arc;
use std::time::SystemTime;

use blindmesh_pack::{BLOCK_BYTES, Effort};
use blindmesh_roster::Role;
use blindmesh_seal::{Awaited, Encryptor, LARGE_OBJECT_BYTES, Label, Priority};
use blindmesh_store::outbox::{SavedBody, StagedWriter};
use tokio::task::JoinHandle;

use super::deltas::{Differ, Resting};
use super::packer::Packer;
use super::secrets::{Seam, is_key_file};
use super::{Meta, Saved, Saver, Saving, Unsaved};
use crate::threads::joined;
use crate::{Error, Result, Room};

/// A large object goes to its file in pieces of this size, one being written while the next is encrypted.
const SPILL_BYTES: usize = 512 << 10;
/// A gateway's are smaller while it is online, once the object is known to be large.
const GATEWAY_SPILL_BYTES: usize = 64 << 10;

/// An object that is being written.
pub struct Upload {
    saver: Arc<Saver>,
    differ: Option<Box<Differ>>,
    packer: Packer,
    /// How many bytes the packer has been given. Of a delta, those are not its plaintext.
    unpacked_len: u64,
    encryptor: Encryptor,
    size: u64,
    seam: Seam,
    ciphertext: Vec<u8>,
    file: Spill,
    /// Stays set if a write fails or is cancelled, since the object can then no longer be finished.
    is_writing: bool,
    /// How long each of its buffers was, while it is paused.
    paused: Option<[usize; 3]>,
}

/// The file of a large object, once there is one.
#[derive(Default)]
struct Spill {
    writing: Option<JoinHandle<blindmesh_store::Result<StagedWriter>>>,
    idle: Option<StagedWriter>,
    len: u64,
}

impl Upload {
    pub(super) fn new(saver: Arc<Saver>, packer: Packer, encryptor: Encryptor) -> Self {
        Self {
            differ: None,
            packer,
            unpacked_len: 0,
            encryptor,
            saver,
            size: 0,
            seam: Seam::default(),
            ciphertext: Vec::new(),
            file: Spill::default(),
            is_writing: false,
            paused: None,
        }
    }

    /// Lets a gateway save only what it has not saved before, if this is a part of a watched file. Only that can be read again
    /// if a base is lost, and only its memo can go when it does. Of `meta`, only the name, the part and the priority need be known yet.
    #[must_use]
    pub fn of(self, meta: &Meta) -> Self {
        assert_eq!(self.size, 0, "it comes before the first write");
        let differ = |memos: &Arc<_>| Box::new(Differ::new(self.saver.clone(), Arc::clone(memos), meta));
        Self { differ: self.saver.memos().filter(|_| meta.part.is_some()).map(differ), ..self }
    }

    /// Has it packed as fast as a disk can take it, though it then shrinks less.
    #[must_use]
    pub fn hurried(self) -> Self {
        assert_eq!(self.size, 0, "it comes before the first write");
        Self { packer: Packer::new(self.saver.packs().then_some(Effort::Quick)), ..self }
    }

    /// Adds to the plaintext. After an error, the object cannot be finished.
    pub async fn write(&mut self, plaintext: &[u8]) -> Result<()> {
        self.begin_writing()?;
        self.saver.secrets.refuse_in(plaintext, &mut self.seam)?;
        self.size += plaintext.len() as u64;
        for plaintext in plaintext.chunks(BLOCK_BYTES) {
            let own = match &mut self.differ {
                Some(differ) => Box::pin(differ.update(plaintext)).await,
                None => plaintext.into(),
            };
            self.pack(&own).await?;
        }
        self.is_writing = false;
        Ok(())
    }

    async fn pack(&mut self, mut bytes: &[u8]) -> Result<()> {
        self.unpacked_len += bytes.len() as u64;
        while self.packer.fill(&mut bytes) {
            self.end_block().await?;
        }
        Ok(())
    }

    /// Gives up its buffers, and returns what was in them, which may be plaintext. It can go on only once it has had
    /// those bytes [back](Self::resume).
    pub async fn pause(&mut self) -> Result<Vec<u8>> {
        self.begin_writing()?;
        let mut ciphertext = std::mem::take(&mut self.ciphertext);
        self.packer.catch_up(|payload| self.encryptor.update(payload, &mut ciphertext)).await;
        self.file.flush().await?;
        if self.file.is_due(&ciphertext) {
            self.file.append(&self.saver, std::mem::take(&mut ciphertext)).await?;
            self.file.flush().await?;
        }
        let buffers = [ciphertext, self.encryptor.take_pending(), self.packer.take_block()];
        self.paused = Some(buffers.each_ref().map(Vec::len));
        Ok(buffers.concat())
    }

    /// Takes back what [`pause`](Self::pause) returned.
    pub fn resume(&mut self, bytes: &[u8]) -> Result<()> {
        let lens = self.paused.take().filter(|lens| lens.iter().sum::<usize>() == bytes.len());
        let [ciphertext_len, pending_len, _] = lens.ok_or(Error::Unfinished)?;
        let (ciphertext, rest) = bytes.split_at(ciphertext_len);
        let (pending, mut block) = rest.split_at(pending_len);
        self.ciphertext.extend_from_slice(ciphertext);
        self.encryptor.update(pending, &mut self.ciphertext);
        self.packer.fill(&mut block);
        self.is_writing = false;
        Ok(())
    }

    /// Ends the object, and queues it for the disk. It is saved once what this returns says so.
    ///
    /// This waits only while the queue is full, so that a stream of small objects can share fsyncs.
    pub async fn finish(self, meta: Meta) -> Result<Saving> {
        self.finish_unless(meta, || false).await
    }

    /// The same, unless it has been [given up](Saver::queue_unless) when its turn comes.
    pub async fn finish_unless(self, meta: Meta, is_abandoned: impl FnOnce() -> bool) -> Result<Saving> {
        let saver = self.saver.clone();
        saver.queue_unless(self.seal(meta).await?, is_abandoned).await
    }

    /// Ends the object, and leaves it to the caller to have it saved.
    pub async fn seal(mut self, meta: Meta) -> Result<Unsaved> {
        self.begin_writing()?;
        if is_key_file(&meta.name) {
            return Err(Error::HasKey);
        }
        let (rest, delta) = match &mut self.differ {
            Some(differ) => Box::pin(differ.end()).await,
            None => Default::default(),
        };
        self.pack(&rest).await?;
        drop(rest);
        let short_part =
            meta.part.filter(|_| delta.is_none() && self.packer.block().len() as u64 == self.size);
        let checkpoint = short_part.and_then(|part| self.saver.checkpoint_for(part, self.packer.block()));
        self.end_block().await?;
        let Self {
            saver, differ, unpacked_len, packer, mut encryptor, size, mut ciphertext, mut file, ..
        } = self;
        let (mut packed, is_picture) = (None, packer.picture_bytes() > unpacked_len / 2);
        if let Some(index) = packer.finish() {
            encryptor.update(&index, &mut ciphertext);
            packed = Some(unpacked_len);
        }
        let Meta { name, written_ns, media_type, part, digest, filing, md5, checksum, headers, priority } =
            meta;
        let label = Label {
            name,
            time_ns: now_ns(),
            written_ns,
            media_type,
            part,
            digest,
            checkpoint,
            filing,
            md5,
            packed,
            checksum,
            headers,
            delta,
            unknown_field: None,
        };
        let sealed = encryptor.finish(&label, &mut ciphertext)?;
        saver.budget().note_spared(size.saturating_sub(sealed.item.size));
        let body = if sealed.item.size > LARGE_OBJECT_BYTES {
            file.append(&saver, ciphertext).await?;
            let writer = file.take().await?.ok_or(Error::Unfinished)?;
            SavedBody::Large(
                saver.cx().tasks.long_job(move || writer.finish()).await.map_err(Error::not_saved)?,
            )
        } else {
            if sealed.item.size > Room::BULKY_BYTES {
                file.make_way(&saver, sealed.item.size).await?;
            }
            SavedBody::Small(ciphertext.into_boxed_slice().into())
        };
        let Resting { awaits, repeated_bytes, bases } =
            differ.as_ref().map(|it| it.resting()).unwrap_or_default();
        // That a picture shrinks does not make it as urgent as rows.
        let bulk_bytes = if is_picture { unpacked_len } else { sealed.item.size };
        let own_priority =
            saver.priority_of(priority, &label.name, bulk_bytes.saturating_sub(repeated_bytes));
        // A delta must not be replicated before its base, so it follows that into its log.
        let priority = awaits.map_or(own_priority, Priority::at);
        let memo = differ
            .and_then(|differ| differ.into_draft(&label, &sealed.item, priority > own_priority, is_picture));
        let own_bytes = delta.map_or(size, |delta| delta.own_len);
        let awaits = (!bases.is_empty()).then_some(Awaited { bases, first_unsent: awaits });
        let subjects = super::chains::Subjects::of(&label);
        let saved = Saved { id: sealed.item.id, name: label.name, size, time_ns: label.time_ns, position: 0 };
        Ok(Unsaved {
            sealed,
            body,
            saved,
            subjects,
            priority,
            awaits,
            memo,
            own_bytes,
            is_filed: filing.is_some(),
        })
    }

    fn begin_writing(&mut self) -> Result<()> {
        if self.is_writing {
            return Err(Error::Unfinished);
        }
        self.is_writing = true;
        Ok(())
    }

    async fn end_block(&mut self) -> Result<()> {
        self.packer
            .end_block(&self.saver.cx().tasks, |payload| self.encryptor.update(payload, &mut self.ciphertext))
            .await;
        let is_cramped = self.saver.cx().role == Role::Gateway && !self.saver.cx().tasks.has_spares();
        let spill_bytes = if is_cramped { GATEWAY_SPILL_BYTES } else { SPILL_BYTES };
        if self.ciphertext.len() >= spill_bytes && self.file.is_due(&self.ciphertext) {
            // With all its room at once, since a gateway copies and wipes a buffer each time that it grows.
            let next = Vec::with_capacity(spill_bytes + BLOCK_BYTES);
            self.file.append(&self.saver, std::mem::replace(&mut self.ciphertext, next)).await?;
        }
        Ok(())
    }
}

/// The clock as it is, right or wrong, in the whole milliseconds that a label keeps.
fn now_ns() -> u64 {
    #[expect(clippy::cast_possible_truncation, reason = "64 bits of milliseconds last 500 million years")]
    let time_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64);
    time_ms.saturating_mul(1_000_000)
}

impl Spill {
    /// Whether the object is large, given its ciphertext that is still in memory.
    fn is_due(&self, ciphertext: &[u8]) -> bool {
        self.writing.is_some() || self.idle.is_some() || ciphertext.len() as u64 > LARGE_OBJECT_BYTES
    }

    async fn append(&mut self, saver: &Saver, ciphertext: Vec<u8>) -> Result<()> {
        let (writer, outbox) = (self.take().await?, saver.outbox().clone());
        self.make_way(saver, ciphertext.len() as u64).await?;
        self.writing = Some(tokio::task::spawn_blocking(crate::threads::counted(move || {
            let mut writer = writer.map_or_else(|| outbox.large_writer(), Ok)?;
            writer.append(&ciphertext)?;
            Ok(writer)
        })));
        Ok(())
    }

    async fn make_way(&mut self, saver: &Saver, bytes: u64) -> Result<()> {
        self.len += bytes;
        saver.room().until_way_is_made(bytes).await.or(Err(Error::NoRoom { least_bytes: self.len }))
    }

    /// Waits for the write that is under way.
    async fn flush(&mut self) -> Result<()> {
        if let Some(write) = self.writing.take() {
            self.idle = Some(joined(write).await.map_err(Error::not_saved)?);
        }
        Ok(())
    }

    async fn take(&mut self) -> Result<Option<StagedWriter>> {
        self.flush().await.map(|()| self.idle.take())
    }
}
