//! Writing a courier's file: the roster, what others need to hear of their own batches, and what waits in the outbox.

use blindmesh_store::{CutBodies, LargeFile, OutboxCursor};
use blindmesh_sync::courier::{Entry, Proof, last_batches};
use blindmesh_sync::{Embargo, Engine, Now};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::pouch::Pouch;
use crate::threads::blocking;
use crate::walk::{OutboxWalk, if_intact, positions_of};
use crate::{Error, Node, Result};

const PIECE_BYTES: usize = 256 << 10;

/// What went into a file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Exported {
    /// This machine's objects that are not yet replicated.
    pub objects: u64,
    /// Other machines' batches, each with three receipts.
    pub receipts: u64,
    /// The file's length.
    pub bytes: u64,
    /// This machine's objects that have rotted here, and so are in no file, until they are written off.
    pub lost: u64,
}

struct Export<'a> {
    node: &'a Node,
    file: mpsc::Sender<Vec<u8>>,
    done: Exported,
}

impl Node {
    /// Sends a courier's file, a part at a time. This publishes, under the roster that the node has now.
    ///
    /// No batch is begun once the file has `enough_bytes`. The objects stay here until their receipts come.
    pub async fn export(&self, file: mpsc::Sender<Vec<u8>>, enough_bytes: u64) -> Result<Exported> {
        self.gather().await;
        let (cursor, letter) =
            self.unless_embargoed(|engine, now| (engine.begin_export(now), engine.letter())).await?;
        let mut export = Export { node: self, file, done: Exported::default() };
        // Twice, since nothing else in the file matters as much.
        let letter = Entry::Letter(letter);
        export.write(&letter).await?;
        export.write(&letter).await?;
        export.write_proofs().await?;
        export.write_frontiers().await?;
        export.write_outbox(cursor, enough_bytes).await?;
        export.write(&Entry::End { objects: export.done.objects }).await?;
        let lost = self.0.saver.as_ref().map_or(0, |saver| saver.outbox.lost_not_written_off());
        Ok(Exported { lost, ..export.done })
    }

    /// Takes a step of an export, once any removal is on the disk.
    async fn unless_embargoed<T>(&self, step: impl Fn(&mut Engine, Now) -> T) -> Result<T> {
        loop {
            match self.with_engine(|engine, now| engine.embargo().map_or_else(|| Ok(step(engine, now)), Err))
            {
                Err(Embargo::Storing) => self.roster_is_stored().await?,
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
        let node = self.node;
        let roster = node.roster();
        let members = roster.machines().map(|machine| machine.id).filter(|&id| roster.member(id).is_some());
        for producer in Vec::from_iter(members.filter(|&id| id != node.id())) {
            // If they cannot be read now, the file goes without. That can cost a warning, and no data.
            for batch in node.read_store_here(|store| last_batches(store, producer)).unwrap_or_default() {
                self.write(&Entry::Proof(Proof { batch: batch.bytes().clone(), receipts: Vec::new() }))
                    .await?;
            }
        }
        Ok(())
    }

    async fn write_proofs(&mut self) -> Result<()> {
        let pouch = Pouch::of(self.node);
        for name in pouch.run(Pouch::names).await? {
            if let Some(proof) = pouch.run(move |pouch| pouch.read(&name)).await {
                self.write(&proof).await?;
                self.done.receipts += 1;
            }
        }
        Ok(())
    }

    async fn write_outbox(&mut self, mut cursor: OutboxCursor, enough_bytes: u64) -> Result<()> {
        let unheld_end = self.node.outbox_marks().held().start;
        let Some(mut walk) = OutboxWalk::over(self.node, cursor.position..unheld_end) else { return Ok(()) };
        while self.done.bytes < enough_bytes
            && let Some(cut) = walk.next().await?
        {
            let positions = positions_of(&cut);
            if let CutBodies::Large(file) = &cut.bodies
                && !self.write_pieces(file).await?
            {
                walk.outbox().note_lost(positions.start);
                continue;
            }
            let prev = cursor.prev.filter(|_| cursor.position == positions.start);
            let signed = self.node.unless_embargoed(|engine, _| engine.sign_for_export(&cut, prev)).await?;
            let Some((batch, parcel)) = signed else { break };
            self.write(&Entry::Parcel(parcel)).await?;
            self.done.objects += positions.end - positions.start;
            cursor = OutboxCursor { position: positions.end, prev: Some(batch) };
        }
        Ok(())
    }

    /// False if the object has rotted.
    async fn write_pieces(&mut self, file: &LargeFile) -> Result<bool> {
        let size = file.size();
        for offset in (0..size).step_by(PIECE_BYTES) {
            let file = file.clone();
            let Some(bytes) = if_intact(blocking(move || file.read(offset, PIECE_BYTES)).await)? else {
                return Ok(false);
            };
            self.write(&Entry::Piece { size, offset, bytes }).await?;
        }
        Ok(true)
    }
}
