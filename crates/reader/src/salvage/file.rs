//! Reading one file from archives' folders: all of it, or else whatever of it is intact.

use std::io::{Write, sink};
use std::ops::Range;

use rangemap::RangeSet;

use super::Salvage;
use crate::fetch::object::Located;
use crate::resolve::layout::Layout;
use crate::tasks::at_once;
use crate::{Error, Result, Stat};

/// Damage within an object is traced to a multiple of this. No chunk or packed block is shorter.
const GRAIN_BYTES: u64 = 16 << 10;

/// A file that can be read from a [`Salvage`].
pub struct SalvagedFile<'a> {
    pub(super) salvage: &'a Salvage,
    pub(super) layout: Box<Layout>,
}

impl SalvagedFile<'_> {
    /// Its name, size and time.
    pub fn stat(&self) -> &Stat {
        &self.layout.stat
    }

    /// Writes a range of its plaintext. After an error, what was written is true but not all of it.
    pub fn write_to(&self, range: Range<u64>, out: &mut dyn Write) -> Result<()> {
        match at_once(self.write_range(range, out)) {
            // Here there is no other seal to try, and no other copy.
            Err(Error::Garbage(id) | Error::BadDelta(id) | Error::NoBase { base: id, .. }) => {
                Err(Error::NotIntact(id))
            }
            Err(Error::Store(error)) => {
                tracing::debug!(%error, "an object cannot be read from the folder");
                Err(Error::NotIntact(self.stat().id))
            }
            written => written,
        }
    }

    /// The longest ranges of it that can be read, in order. It reads them to find out.
    pub fn intact_ranges(&self) -> Result<Vec<Range<u64>>> {
        let mut intact = RangeSet::new();
        for index in 0..self.layout.pieces.len() {
            for piece in at_once(self.layout.expand(index, self.salvage))? {
                let Some(object) = piece.object() else { continue };
                let in_file = |offset: u64| piece.start + (offset - piece.range.start);
                let ranges = at_once(self.intact_ranges_of(object, piece.range.clone()));
                intact.extend(ranges.into_iter().map(|it| in_file(it.start)..in_file(it.end)));
            }
        }
        Ok(intact.into_iter().collect())
    }

    /// Those ranges beyond the `intact` ones that lie in large objects whose files are cut short. Rot there would show. But
    /// no hash is left to check them by, so whoever had both the object's key and the folder could have forged them.
    pub fn unchecked_ranges(&self, intact: &[Range<u64>]) -> Result<Vec<Range<u64>>> {
        let mut ranges = RangeSet::from_iter(self.with_stumps(|| self.intact_ranges())?);
        intact.iter().for_each(|it| ranges.remove(it.clone()));
        Ok(ranges.into_iter().collect())
    }

    /// Writes one of those.
    pub fn write_unchecked_to(&self, range: Range<u64>, out: &mut dyn Write) -> Result<()> {
        self.with_stumps(|| self.write_to(range, out))
    }

    fn with_stumps<R>(&self, read: impl FnOnce() -> R) -> R {
        self.salvage.takes_stumps.set(true);
        let outcome = read();
        self.salvage.takes_stumps.set(false);
        outcome
    }

    /// Halves each range of an object that fails, until it is one grain.
    async fn intact_ranges_of(&self, object: &Located, bytes: Range<u64>) -> Vec<Range<u64>> {
        if bytes.is_empty() || self.salvage.open_intact(object).await.is_err() {
            return Vec::new();
        }
        let (mut untried, mut intact) = (vec![bytes], Vec::new());
        while let Some(range) = untried.pop() {
            let grains = range.start / GRAIN_BYTES..range.end.div_ceil(GRAIN_BYTES);
            if self.salvage.write_object(object, range.clone(), &mut sink()).await.is_ok() {
                intact.push(range);
            } else if grains.end - grains.start > 1 {
                let middle = grains.start.midpoint(grains.end) * GRAIN_BYTES;
                untried.extend([middle..range.end, range.start..middle]);
            }
        }
        intact
    }

    pub(super) async fn write_range(&self, range: Range<u64>, out: &mut dyn Write) -> Result<()> {
        for index in self.layout.pieces_within(&range)? {
            for (object, bytes) in self.layout.objects_at(index, &range, self.salvage).await? {
                self.salvage.write_object(&object, bytes, out).await?;
            }
        }
        Ok(())
    }
}
