//! A batch as it travels.
//!
//! An object's id is the hash of its body, so whoever has just been sent the bodies need not be told the
//! ids. On a radio that spares 32 bytes an object. The signature is checked once they are back in place.
//! Nor need an archive be told the header of a batch that follows the last in its lane: see [`Sequel`].

use blindmesh_seal::{Batch, Error, MeshId, Priority, Sequel, VerifiedBodies};
use bytes::Bytes;

#[cfg(any(test, feature = "testing"))]
use super::Frame;
use super::{Contents, Lane, Message};
use crate::Refusal;

/// What a batch's frame holds.
#[derive(Clone, Debug)]
pub enum SentBatch {
    /// The bytes that were signed, and the signature.
    Whole(Bytes),
    /// What [`Batch::without_ids`] gave, after the bodies of all its objects.
    WithoutIds(Bytes),
    /// The same, for a batch that follows the last in its lane.
    Next {
        /// Its bodies, if no `Offer` and no data came before it.
        bodies: Option<Bytes>,
        /// What [`Sequel::shorten`] gave.
        short: Bytes,
    },
}

/// What follows from the last batch that a publisher has sent in each lane of a connection. Both ends keep it.
#[derive(Default)]
pub struct Sequels([Option<Box<Sequel>>; Lane::ALL.len()]);

impl Sequels {
    /// This is now its lane's last batch.
    pub fn note(&mut self, lane: Lane, batch: &Batch) {
        self.0[lane as usize] = Some(Sequel::of(batch).into());
    }

    /// The short form of a batch, if it follows its lane's last.
    pub fn shorten(&self, lane: Lane, batch: &Batch) -> Option<Vec<u8>> {
        self.of(lane).ok()?.shorten(batch)
    }

    /// The `Offer` that is implied by bodies which come in one frame with their batch.
    pub fn offer(&self, lane: Lane, bodies: &[u8]) -> Result<Message, Refusal> {
        let first = self.of(lane)?.first();
        let contents = Contents::Small { first, size: bodies.len() as u64 };
        Ok(Message::Offer { lane, contents, offset: 0, producer: None, priority: Priority::at(first) })
    }

    /// Puts a header back, if that was left out.
    pub fn restore(&self, lane: Lane, sent: SentBatch) -> Result<SentBatch, Refusal> {
        let SentBatch::Next { short, .. } = sent else { return Ok(sent) };
        Ok(SentBatch::WithoutIds(self.of(lane)?.restore(&short).or(Err(Refusal::BadBatch))?.into()))
    }

    fn of(&self, lane: Lane) -> Result<&Sequel, Refusal> {
        self.0[lane as usize].as_deref().ok_or(Refusal::Unexpected)
    }
}

impl SentBatch {
    /// The bytes that it took, without any bodies.
    pub fn bytes(&self) -> &Bytes {
        let (Self::Whole(bytes) | Self::WithoutIds(bytes) | Self::Next { short: bytes, .. }) = self;
        bytes
    }

    /// Checks the signature, and the hashes of the small `bodies` if any came before it.
    pub fn verify(
        self,
        mesh: MeshId,
        bodies: Option<Bytes>,
    ) -> Result<(Batch, Option<VerifiedBodies>), Refusal> {
        match self {
            Self::Next { .. } => Err(Refusal::Unexpected),
            Self::Whole(bytes) => {
                let batch = Batch::verify(mesh, bytes).or(Err(Refusal::BadBatch))?;
                let bodies = bodies.map(|bodies| batch.check_bodies(bodies).or(Err(Refusal::BadHash)));
                Ok((batch, bodies.transpose()?))
            }
            Self::WithoutIds(bytes) => {
                match Batch::verify_with_bodies(mesh, &bytes, bodies.ok_or(Refusal::Unexpected)?) {
                    Ok((batch, bodies)) => Ok((batch, Some(bodies))),
                    // Wrong bodies give wrong ids, which looks just like a forgery.
                    Err(Error::BadSignature) => Err(Refusal::BadHash),
                    Err(_) => Err(Refusal::BadBatch),
                }
            }
        }
    }
}

/// For tests that listen in: finds the batches in what one machine sends to another.
#[derive(Default)]
#[cfg(any(test, feature = "testing"))]
pub struct Listener {
    bodies: [Vec<u8>; Lane::ALL.len()],
    sequels: Sequels,
    offered: [Option<super::Contents>; Lane::ALL.len()],
    parked: std::collections::BTreeMap<Option<super::Contents>, Vec<u8>>,
}

#[cfg(any(test, feature = "testing"))]
impl Listener {
    /// Takes the next frame, and gives its batch if it has one.
    pub fn hear(&mut self, mesh: MeshId, frame: &Frame) -> Option<Result<Batch, Refusal>> {
        match frame {
            Frame::Message(Message::Offer { lane, contents, offset, .. }) => {
                let back = self.parked.remove(&Some(*contents)).filter(|it| it.len() as u64 == *offset);
                let displaced = std::mem::replace(&mut self.bodies[*lane as usize], back.unwrap_or_default());
                let earlier = self.offered[*lane as usize].replace(*contents);
                self.parked.extend((!displaced.is_empty()).then_some((earlier, displaced)));
            }
            Frame::Data(lane @ (Lane::Urgent | Lane::Newest), bytes) => {
                self.bodies[*lane as usize].extend_from_slice(bytes)
            }
            Frame::Batch(lane, sent) => {
                let mut bodies = std::mem::take(&mut self.bodies[*lane as usize]).into();
                if let SentBatch::Next { bodies: Some(enclosed), .. } = sent {
                    bodies = enclosed.clone();
                }
                let bodies = (!matches!(sent, SentBatch::Whole(_))).then_some(bodies);
                let verified =
                    self.sequels.restore(*lane, sent.clone()).and_then(|sent| sent.verify(mesh, bodies));
                return Some(
                    verified.map(|(batch, _)| batch).inspect(|batch| self.sequels.note(*lane, batch)),
                );
            }
            _ => {}
        }
        None
    }
}
