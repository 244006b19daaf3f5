//! A batch as it travels.
//!
//! An object's id is the hash of its body, so whoever has just been sent the bodies need not be told the
//! ids. On a radio that spares 32 bytes an object. The signature is checked once they are back in place.

use blindmesh_seal::{Batch, Error, MeshId, VerifiedBodies};
use bytes::Bytes;

#[cfg(any(test, feature = "testing"))]
use super::{Frame, Lane, Message};
use crate::Refusal;

/// What a batch's frame holds.
#[derive(Clone, Debug)]
pub enum SentBatch {
    /// The bytes that were signed, and the signature.
    Whole(Bytes),
    /// What [`Batch::without_ids`] gave, after the bodies of all its objects.
    WithoutIds(Bytes),
}

impl SentBatch {
    /// The bytes that it took.
    pub fn bytes(&self) -> &Bytes {
        let (Self::Whole(bytes) | Self::WithoutIds(bytes)) = self;
        bytes
    }

    /// Checks the signature, and the hashes of the small `bodies` if any came before it.
    pub fn verify(
        self,
        mesh: MeshId,
        bodies: Option<Bytes>,
    ) -> Result<(Batch, Option<VerifiedBodies>), Refusal> {
        match self {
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
                let bodies = std::mem::take(&mut self.bodies[*lane as usize]);
                let bodies = matches!(sent, SentBatch::WithoutIds(_)).then(|| bodies.into());
                return Some(sent.clone().verify(mesh, bodies).map(|(batch, _)| batch));
            }
            _ => {}
        }
        None
    }
}
