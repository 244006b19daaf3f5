//! Whether a laptop has saved a file already, so that saving it again would only take room.

use blindmesh_seal::{BatchRef, ObjectId};

use crate::catalog::Key;
use crate::resolve::layout::Lookup;
use crate::resolve::{Which, resolve};
use crate::{Demand, Doubt, Doubts, Reader, Target};

/// What a name reads as, by this machine's catalog.
pub struct Earlier {
    /// That of its object.
    pub id: ObjectId,
    /// Where it is in this machine's log.
    pub position: u64,
    /// `None` while it is only in the outbox.
    batch: Option<BatchRef>,
}

/// Whether an earlier version can stand for a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Safety {
    /// It has the same bytes, and the name reads as it. It is intact in the outbox, or three live archives claim it.
    Safe,
    /// The same, but fewer claim it, as far as they have been heard.
    Scarce,
    /// It has other bytes, or something is in doubt.
    Unfit,
}

impl Earlier {
    /// Whether it is only in the outbox.
    pub fn is_unsent(&self) -> bool {
        self.batch.is_none()
    }
}

impl Reader {
    /// Adds all that this machine has saved under a prefix to the catalog. It asks nobody, and says whether it could.
    pub async fn index_own(&self, prefix: &str) -> bool {
        matches!(self.parts.indexer.update(prefix).await, Ok(None))
    }

    /// The first name in the catalog that is not less than this one.
    pub async fn first_name_from(&self, name: &str) -> Option<String> {
        let from = Key::before(name);
        let found = self.query(move |snapshot, _| {
            let mut first = None;
            snapshot.scan(&from, |it| {
                first = Some(it.key.name);
                Ok(false)
            })?;
            Ok(first)
        });
        found.await.ok()?
    }

    /// The latest version of a name, if this machine saved that whole, and it has this size. It asks only the catalog.
    pub async fn earlier(&self, name: &str, size: u64) -> Option<Earlier> {
        let (name, me) = (name.to_owned(), self.parts.store.id());
        let found = self.query(move |snapshot, visibility| {
            let last = resolve(&name, Which::Latest, snapshot, visibility)?.found().map(|it| it.into_last());
            let last =
                last.filter(|it| it.producer() == me && it.details.part.is_none() && it.details.size == size);
            Ok(last.map(|it| Earlier {
                id: it.key.id,
                position: it.position(),
                batch: it.batches.first().copied().filter(|_| !it.is_unsent()),
            }))
        });
        found.await.ok()?
    }

    /// Judges it for a file with this digest. Unless this process has it unsent, `known` must be the doubts of a [`check`](Self::check) that
    /// covered the name.
    pub async fn safety_of(&self, earlier: &Earlier, name: &str, digest: u64, known: &Doubts) -> Safety {
        let judge = async {
            self.open_label(earlier.id).await.filter(|it| it.label.digest == Some(digest))?;
            let Some(batch) = earlier.batch else {
                (!known.iter().any(Doubt::is_real)).then_some(())?;
                return self.reads_from_outbox(name, earlier.id).await.map(|()| Safety::Safe);
            };
            let answer = self.open_some(vec![name.to_owned()], known).await.pop()?.ok()?;
            let is_sure = !answer.doubts.iter().any(Doubt::is_real) && answer.value.stat().id == earlier.id;
            is_sure.then(|| if self.parts.store.copies(&batch) >= 3 { Safety::Safe } else { Safety::Scarce })
        };
        judge.await.unwrap_or(Safety::Unfit)
    }

    /// It has no other copy, so all of it is read, in case it has rotted.
    async fn reads_from_outbox(&self, name: &str, id: ObjectId) -> Option<()> {
        let reader = self.clone().demanding(Demand::AtOnce);
        let answer = reader.open(&Target::Name(name.to_owned())).await.ok()?;
        let is_doubted = answer.doubts.iter().any(|it| it.is_real() && !it.is_cut_off());
        let file = Some(answer.value).filter(|it| it.stat().id == id && !is_doubted)?;
        let mut contents = file.read(0..file.stat().size).ok()?;
        while contents.next().await.ok()?.is_some() {}
        Some(())
    }
}
