//! What a disk signs of the objects that it could not send.
//!
//! An account is the contents of a batch that has no objects. Each outbox has a chain of those, its *log of losses*, at
//! positions that no object has. So an account gets receipts, couriers and repair as any batch does.

use std::ops::Range;

use super::header::{
    BATCH_VERSION, EARLIER_LOSS, HAS_OPTIONAL_FIELDS, HAS_OUTBOX_START, HAS_PREV, IS_ACCOUNT,
};
use super::{id_of, optional};
use crate::layout::{Fields, flag, put_u16, put_varint};
use crate::{
    Batch, BatchId, Domain, Dot, Era, Error, MAX_POSITION, MachineId, MeshId, Point, SUITE, Signature, Signer,
};

/// Logs of losses lie at this position and beyond.
pub const LOSS_LOG: u64 = 1 << 61;
/// The most stretches of each kind in an account.
pub const MAX_STRETCHES: usize = 16;

/// What one outbox says of the positions that it has not filled.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// The last stretches of objects that it has given up.
    pub lost: Vec<Range<u64>>,
    /// The last of those objects.
    pub last_lost: Option<Missed>,
    /// Where it has objects that it cannot read, and has not given up. The next account takes this back.
    pub unread: Vec<Range<u64>>,
    /// The last of those.
    pub last_unread: Option<Missed>,
    /// Positions that a start left free, and that never had an object.
    pub unused: Vec<Range<u64>>,
    /// That this disk has taken over from another, which had signed up to this *ordinal* in this era. What that one had
    /// yet to send is then no longer on its way.
    pub follows: Option<Point>,
    /// What this disk had saved when it was started, if it was no new one. Its logger's files may still be as those objects have them.
    pub had: Vec<Dot>,
}

/// Which object is missing. An image of its disk may give the same position to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Missed {
    /// Its position in the log.
    pub position: u64,
    /// What its life had saved before it, at least.
    pub after: Dot,
    /// Whether it had the very next link. Only a disk with several logs says so: there, positions do not show what came after it.
    pub is_exact: bool,
}

impl Missed {
    /// What a life names if its disk had heard of this.
    pub fn news(&self) -> Dot {
        Dot::of_loss(self.after.life, self.position)
    }

    /// Whether this batch has the object itself, and not what another copy of the disk saved in its place.
    pub fn is_in(&self, batch: &Batch) -> bool {
        (batch.first()..batch.end()).contains(&self.position)
            && batch.dot().life == self.after.life
            && u64::from(batch.first_link()) + (self.position - batch.first()) >= self.after.end.into()
    }

    /// Makes a batch of what a producer signed of this loss before there were accounts. Its signature is that one.
    pub fn with_earlier_signature(
        self,
        mesh: MeshId,
        producer: MachineId,
        signature: Signature,
    ) -> Result<Batch, Error> {
        let mut out = [&[EARLIER_LOSS, SUITE][..], producer.as_bytes()].concat();
        self.put(&mut out);
        out.extend_from_slice(signature.as_bytes());
        Batch::verify(mesh, out.into())
    }

    /// What such a signature is of.
    pub(super) fn earlier_id(self, mesh: MeshId) -> BatchId {
        let signed = minicbor::to_vec((self.position, (self.after.life, self.after.end), false));
        BatchId::from_bytes(Domain::Loss.digest(mesh, &signed.expect("a Vec takes any write")))
    }

    fn put(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.position.to_le_bytes());
        out.extend_from_slice(&self.after.life.to_le_bytes());
        put_varint(out, self.after.end.into());
    }

    pub(super) fn read(fields: &mut Fields) -> Result<Self, Error> {
        let position = fields.u64()?;
        if position >= LOSS_LOG {
            return Err(Error::OutOfBounds("position"));
        }
        let life = fields.u64()?;
        let end = fields.varint()?.try_into().or(Err(Error::OutOfBounds("link")))?;
        Ok(Self { position, after: Dot { life, end, is_heard: false }, is_exact: false })
    }
}

impl Account {
    /// The objects that it names.
    pub fn missed(&self) -> impl Iterator<Item = Missed> + use<> {
        self.last_lost.into_iter().chain(self.last_unread)
    }

    /// Where the log of losses begins of the outbox that began at this position.
    pub fn log_start(outbox_start: u64) -> u64 {
        LOSS_LOG + outbox_start % ((MAX_POSITION - LOSS_LOG) / 2)
    }

    /// Signs the next batch of an outbox's log of losses. It has no era and nothing random, so a card that takes no
    /// writes signs the very same batch at each start.
    ///
    /// # Panics
    /// If it has too many stretches, or one is empty or reaches [`LOSS_LOG`].
    pub fn sign(&self, signer: &Signer, outbox_start: u64, prev: Option<&Batch>) -> Batch {
        let start = Self::log_start(outbox_start);
        let first = prev.map_or(start, Batch::end);
        let mut out = vec![BATCH_VERSION, SUITE];
        let flags = flag(HAS_PREV, prev.is_some()) | flag(HAS_OPTIONAL_FIELDS, self.follows.is_some());
        put_varint(&mut out, IS_ACCOUNT | HAS_OUTBOX_START | flags);
        out.extend_from_slice(signer.id().as_bytes());
        out.extend_from_slice(&first.to_le_bytes());
        put_u16(&mut out, 1);
        out.extend(prev.iter().flat_map(|prev| *prev.id().as_bytes()));
        Era::default().put(&mut out);
        put_varint(&mut out, first - start);
        out.extend(optional::of_account(self.follows, &self.had));
        let contents = self.to_bytes();
        let id = id_of(signer.mesh(), &out, blake3::hash(&contents).as_bytes());
        out.extend_from_slice(&contents);
        out.extend_from_slice(signer.sign_digest(id.as_bytes()).as_bytes());
        Batch::parse_trusted(signer.mesh(), out.into()).expect("an account keeps within its bounds")
    }

    fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        for stretches in [&self.lost, &self.unread, &self.unused] {
            put_varint(&mut out, stretches.len() as u64);
            for stretch in stretches {
                put_varint(&mut out, stretch.start);
                put_varint(&mut out, stretch.end - stretch.start);
            }
        }
        for missed in [self.last_lost, self.last_unread] {
            out.push(missed.map_or(0, |missed| if missed.is_exact { 3 } else { 1 }));
            missed.into_iter().for_each(|missed| missed.put(&mut out));
        }
        out
    }

    pub(super) fn read(fields: &mut Fields, follows: Option<Point>, had: Vec<Dot>) -> Result<Self, Error> {
        let (lost, unread, unused) =
            (read_stretches(fields)?, read_stretches(fields)?, read_stretches(fields)?);
        Ok(Self {
            lost,
            unread,
            unused,
            last_lost: read_missed(fields)?,
            last_unread: read_missed(fields)?,
            follows,
            had,
        })
    }

    /// The account of one lost object.
    pub(super) fn of(lost: Missed) -> Self {
        let stretch = lost.position..lost.position + 1;
        Self { lost: vec![stretch], last_lost: Some(lost), ..Self::default() }
    }
}

fn read_stretches(fields: &mut Fields) -> Result<Vec<Range<u64>>, Error> {
    let count = fields.varint()?;
    if count > MAX_STRETCHES as u64 {
        return Err(Error::OutOfBounds("count of stretches"));
    }
    let mut stretches = Vec::new();
    for _ in 0..count {
        let (start, len) = (fields.varint()?, fields.varint()?);
        if len == 0 || start + len > LOSS_LOG {
            return Err(Error::OutOfBounds("position"));
        }
        stretches.push(start..start + len);
    }
    Ok(stretches)
}

fn read_missed(fields: &mut Fields) -> Result<Option<Missed>, Error> {
    match fields.u8()? {
        0 => Ok(None),
        1 => Missed::read(fields).map(Some),
        3 => Ok(Some(Missed { is_exact: true, ..Missed::read(fields)? })),
        _ => Err(Error::Malformed("account")),
    }
}
