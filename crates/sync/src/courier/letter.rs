//! The roster, and who sends it.
//!
//! It is signed because a file passes through many hands, and a removed admin's records must count only
//! if a member passes them on, here as on a connection.

use std::ops::Range;

use blindmesh_roster::{Error, Record, Roster};
use blindmesh_seal::{
    Domain, Heads, MachineId, MeshId, Note, PerPriority, Priority, Signature, Signer, Subject,
};
use bytes::Bytes;
use minicbor::{Decode, Encode};

use super::Parcel;
use super::Rejection;
use crate::Fault;
use crate::alerts::EarlierReport;
use crate::wire::{Alarm, RelayedReport, blob};

/// What a courier's file begins with.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Letter {
    #[n(0)]
    mesh: MeshId,
    /// Who exported the file.
    #[n(1)]
    pub author: MachineId,
    /// The positions of its normal objects that were not replicated. It needs no receipts for earlier ones.
    #[n(2)]
    pub waiting: Range<u64>,
    #[cbor(n(3), with = "blob")]
    roster: Bytes,
    #[n(4)]
    signature: Signature,
    /// Seconds since 2020, for a disk that is about to begin an era. It only improves a guess, so it is not signed.
    #[n(5)]
    pub time: Option<u32>,
    #[n(6)]
    enclosure: Option<Box<Enclosure>>,
    /// Its author's alarm. That has a signature of its own, so that it can be passed on.
    #[n(7)]
    pub(crate) report: Option<Box<EarlierReport>>,
    /// Others' alarms, so that a card which was put back can outdo its own.
    #[n(8)]
    pub(crate) alarms: Option<Box<[RelayedReport]>>,
    /// A random number that all the letters of one file share. It shows where a file that was cut ends in a stream.
    #[n(9)]
    pub export: Option<u32>,
    /// The same as `waiting`, for each of its other logs.
    #[n(10)]
    other_waiting: Option<Box<[Range<u64>]>>,
    /// A gateway's description, which has a signature of its own.
    #[n(11)]
    pub description: Option<minicbor::bytes::ByteVec>,
    /// Its author's runs that have had their receipts, and are not known to be announced.
    #[n(12)]
    pub(crate) unannounced: Option<Box<[blindmesh_store::Run]>>,
    /// The archives' word on such runs of others. Each has signatures of its own.
    #[n(13)]
    pub(crate) announced: Option<Box<[super::AnnouncedRuns]>>,
    // Earlier releases wrote fields 14 and 15.
    /// Its author's question of what the archives have lost.
    #[n(20)]
    pub(crate) question: Option<Box<super::CarriedQuestion>>,
    /// Such questions of others, each with the proof of a loss.
    #[n(21)]
    pub(crate) losses: Option<Box<[super::CarriedQuestion]>>,
}

/// The generations that a laptop leaves out of its letter's roster, and the envelopes of those and of the usable ones.
#[derive(Clone, Debug, Encode, Decode)]
struct Enclosure {
    /// Both are laid out as the roster is.
    #[cbor(n(0), with = "blob")]
    records: Bytes,
    #[cbor(n(1), with = "blob")]
    envelopes: Bytes,
    /// Or whoever carries the file could take the envelopes out.
    #[n(2)]
    signature: Signature,
}

impl Letter {
    /// Whether its author says that it has lost an object, or cannot read one.
    pub fn tells_of_loss(&self) -> bool {
        self.alarm().is_some_and(|alarm| alarm.faults.contains(Fault::SavedLost))
    }

    pub(crate) fn heads(&self) -> Option<Heads> {
        Some(Roster::from_bytes(self.mesh, &self.roster).ok()?.heads().clone())
    }

    pub(crate) fn alarm(&self) -> Option<Alarm> {
        self.report.as_ref()?.alarm
    }

    /// The loss that the letter of an earlier release tells of.
    pub fn earlier_loss(&self) -> Option<Parcel> {
        Some(Parcel::of_account(&self.report.as_ref()?.loss(self.mesh, self.author)?))
    }

    /// For each of its logs, the positions that were not replicated.
    pub fn all_waiting(&self) -> impl Iterator<Item = &Range<u64>> {
        self.other_waiting.iter().flatten().take(Priority::ALL.len()).chain([&self.waiting])
    }

    pub(crate) fn sign(
        signer: &Signer,
        mut logs: PerPriority<Option<Range<u64>>>,
        roster: &Roster,
        time: Option<u32>,
    ) -> Self {
        let roster = Bytes::from(roster.to_bytes());
        let waiting = logs[Priority::Normal].take().unwrap_or_default();
        let others = Box::from_iter(logs.values().flatten().cloned());
        let signature = signer.sign(Domain::Letter, &signed_bytes(&others, &waiting, &roster));
        Self {
            mesh: signer.mesh(),
            author: signer.id(),
            waiting,
            roster,
            signature,
            time,
            enclosure: None,
            report: None,
            alarms: None,
            export: None,
            description: None,
            unannounced: None,
            announced: None,
            question: None,
            losses: None,
            other_waiting: Some(others).filter(|it| !it.is_empty()),
        }
    }

    /// Adds generations that its roster lacks, and envelopes.
    pub(crate) fn enclosing(self, signer: &Signer, generations: &[Record], envelopes: &[Note]) -> Self {
        let records = framed(generations.iter().map(Record::bytes));
        let envelopes = framed(envelopes.iter().map(Note::bytes));
        let signature = signer.sign(Domain::Letter, &Self::enclosed_bytes(&records, &envelopes));
        Self { enclosure: Some(Box::new(Enclosure { records, envelopes, signature })), ..self }
    }

    /// Merges the enclosed generations, if a member has signed for them, and returns their envelopes.
    pub(crate) fn open_enclosure(&self, roster: &mut Roster) -> Option<Vec<Note>> {
        let Enclosure { records, envelopes, signature } = self.enclosure.as_deref()?;
        roster.member(self.author)?;
        signature
            .verify(self.mesh, self.author, Domain::Letter, &Self::enclosed_bytes(records, envelopes))
            .ok()?;
        roster.merge(&unframed(records), true).ok()?;
        let notes = unframed(envelopes).into_iter().filter_map(|bytes| Note::verify(self.mesh, bytes).ok());
        let is_envelope = |note: &Note| matches!(note.subject(), Subject::Envelope { .. });
        Some(notes.filter(|note| is_envelope(note) && roster.may_sign(note)).collect())
    }

    /// As a letter, these bytes would say that nothing waits, and have no roster.
    fn enclosed_bytes(records: &[u8], envelopes: &[u8]) -> Vec<u8> {
        let hash = |bytes| *blake3::hash(bytes).as_bytes();
        signed_bytes(&[], &(0..0), [[0; 32], hash(records), hash(envelopes)].as_flattened())
    }

    /// Merges as much of its roster as an admin who is still a member stands behind.
    pub(crate) fn merge_into(&self, roster: &mut Roster) -> Result<(), Rejection> {
        if self.mesh != roster.mesh() {
            return Err(Rejection::OtherMesh);
        }
        let records = unframed(&self.roster);
        // An author that is new to us is admitted by what the first pass takes, and vouches in the second.
        for _ in 0..2 {
            let from_member = roster.member(self.author).is_some() && self.is_signed();
            match roster.merge(&records, from_member) {
                Ok(_) | Err(Error::Unsponsored) => {}
                Err(_) => return Err(Rejection::BadRoster),
            }
        }
        if roster.has_all_of(&self.roster) {
            return Ok(());
        }
        let is_from_one_out = roster.machine(self.author).is_some() && roster.member(self.author).is_none();
        Err(if is_from_one_out && self.is_signed() { Rejection::Unsponsored } else { Rejection::BadRoster })
    }

    /// Whether it is as its author wrote it.
    pub fn is_signed(&self) -> bool {
        if self.waiting.start == ANOTHER_LOG {
            return false;
        }
        let signed =
            signed_bytes(self.other_waiting.as_deref().unwrap_or_default(), &self.waiting, &self.roster);
        self.signature.verify(self.mesh, self.author, Domain::Letter, &signed).is_ok()
    }
}

/// No position is this great, so it tells the other logs from the normal one in what is signed.
const ANOTHER_LOG: u64 = u64::MAX;

fn signed_bytes(others: &[Range<u64>], waiting: &Range<u64>, roster: &[u8]) -> Vec<u8> {
    let numbers =
        others.iter().flat_map(|it| [ANOTHER_LOG, it.start, it.end]).chain([waiting.start, waiting.end]);
    numbers.flat_map(u64::to_le_bytes).chain(roster.iter().copied()).collect()
}

fn framed<'a>(items: impl Iterator<Item = &'a Bytes>) -> Bytes {
    let length =
        |item: &Bytes| u32::try_from(item.len()).expect("records and notes are bounded").to_le_bytes();
    items.flat_map(|item| [&length(item)[..], item].concat()).collect()
}

fn unframed(file: &Bytes) -> Vec<Bytes> {
    Roster::split_bytes(file).map(|item| file.slice_ref(item)).collect()
}
