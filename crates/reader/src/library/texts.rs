//! The bytes of the small objects among a log's latest batches. They are fetched together and once, though both a leaf's times
//! and its repacks need them. What is not here is read one object at a time.

use std::collections::BTreeMap;
use std::sync::Arc;

use blindmesh_rows::is_no_text;
use blindmesh_seal::{Mark, Part};
use bytes::Bytes;

use super::Address;
use crate::excerpt::{Labelled, OpenBatch, Source};

/// A larger object costs more in bytes than in being opened and asked for.
const SMALL_BYTES: u64 = 16 << 10;
/// No more is fetched of the batches of one step.
const STEP_BYTES: u64 = 2 << 20;
/// A step has a few thousand positions, so these have the parts of nearly any checkpoint.
const STEPS_KEPT: usize = 3;

/// By position.
type Step = BTreeMap<u64, (Option<Part>, Bytes)>;

/// Those of the last few steps along one run, in order.
#[derive(Clone, Default)]
pub(super) struct Texts(Vec<Arc<Step>>);

impl Texts {
    pub async fn of(source: &dyn Source, batches: &[OpenBatch]) -> Self {
        let (mut bytes, mut wanted, mut addresses) = (0, Vec::new(), Vec::new());
        for open in batches {
            let items = Vec::from_iter(open.batch.items());
            for Labelled { position, size, label, .. } in open.objects() {
                let index = u32::try_from(position - open.batch.first()).expect("it is in this batch");
                let item = &items[index as usize];
                let is_plain = label.delta.is_none() && label.check_understood().is_ok();
                if is_plain
                    && size.max(item.size) <= SMALL_BYTES
                    && bytes < STEP_BYTES
                    && !is_no_text(&label.name)
                {
                    bytes += size.max(item.size);
                    wanted.push((position, label.part));
                    addresses.push(Address::of(open, index, item, label.packed));
                }
            }
        }
        let read = wanted.into_iter().zip(source.read_small(addresses).await);
        Self(vec![Arc::new(
            read.filter_map(|((position, part), it)| Some((position, (part, it?)))).collect(),
        )])
    }

    /// Takes in those of the next step.
    pub fn push(&mut self, next: Self) {
        self.0.extend(next.0);
        self.0.drain(..self.0.len().saturating_sub(STEPS_KEPT));
    }

    pub fn get(&self, position: u64) -> Option<&Bytes> {
        self.0.iter().find_map(|step| step.get(&position)).map(|it| &it.1)
    }

    /// The bytes that a part's checkpoint vouches for, if they are all here, and the mark that its hash begins with.
    pub fn repack(&self, witness: Labelled) -> Option<(Vec<u8>, Mark)> {
        let (checkpoint, last) = witness.label.checkpoint.zip(witness.label.part)?;
        let wanted = checkpoint.bytes_of(last, witness.size)?;
        let (mut joint, mut pieces) = ((wanted.end, last.marks?.after), Vec::new());
        for (_, (part, bytes)) in self.0.iter().rev().flat_map(|step| step.range(..=witness.position).rev()) {
            let of_file = part.filter(|it| it.file == last.file && !bytes.is_empty());
            let Some((offset, marks)) = of_file.and_then(|it| Some((it.offset, it.marks?))) else { continue };
            if (offset.saturating_add(bytes.len() as u64), marks.after) != joint {
                continue;
            }
            pieces.push(&bytes[..]);
            joint = (offset, marks.before);
            if offset <= wanted.start {
                pieces.reverse();
                // A stolen gateway can seal any hash, and must not get an honest librarian accused.
                return Some((pieces.concat(), marks.after)).filter(|it| checkpoint.matches(it.1, &it.0));
            }
        }
        None
    }
}
