//! The signed record: `version ‖ suite ‖ CBOR [author, parents, deed, sequel] ‖ signature`.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use blindmesh_seal::{
    BatchId, Domain, Heads, MachineId, MeshId, RecordId, SUITE, SealingKey, Signature, Signer,
};
use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode};

use crate::limits::{MAX_RECORD_BYTES, MAX_RESTATEMENT_BYTES};
use crate::list::Source;
use crate::notice::Notice;
use crate::{Charter, Error, Invitation, Objects, Offer, RemovalPlan, Role, Text, Tips, Unheard, Will};

/// The layout's version, which every release can read. A [`Sequel`] makes a record one of version 2.
const LAYOUT: u8 = 1;
/// The same layout, as 294150e wrote it: with no sequel, and with any deed in the open. It also marks an admission
/// with an offer. The first release would call that forged, and at this number it asks for an upgrade instead.
const LATER_LAYOUT: u8 = 2;

/// What a record does.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
#[cbor(flat, context_bound = "Source")]
pub enum Deed {
    /// The first record. Its author is the recovery key, whose two halves hash to the mesh's id.
    #[n(0)]
    Found {
        /// The recovery key's public decryption half.
        #[n(0)]
        recovery: SealingKey,
    },
    /// Admits machines.
    #[n(1)]
    Admit {
        /// Whether they become admins.
        #[n(0)]
        admin: bool,
        /// What each asked to be.
        #[n(1)]
        machines: Vec<Profile>,
    },
    /// Removes machines.
    #[n(2)]
    Remove {
        /// Each, with all that is still trusted of it.
        #[n(0)]
        targets: Vec<Trust>,
    },
    /// The recovery key's list of who stays.
    #[n(3)]
    Restate {
        /// Who stays, in order of id.
        #[n(0)]
        seats: Vec<Seat>,
        /// What stays trusted of the others.
        #[n(1)]
        trusted: Vec<Trust>,
    },
    /// A new generation, named by this record's id.
    #[n(4)]
    Generation {
        /// Its public half.
        #[n(0)]
        key: SealingKey,
    },
    /// Trusts more batches of machines that are out.
    #[n(5)]
    Vouch {
        /// The batches.
        #[n(0)]
        trusted: Vec<Trust>,
    },
    /// Hides objects from reads by name.
    #[n(6)]
    Retract {
        /// The objects.
        #[n(0)]
        objects: Objects,
        /// A producer and a position for each object or file among them. An id that only settles or writes off needs none.
        /// Without this they could be anywhere, unless another record has said where.
        #[n(1)]
        places: Option<Vec<(MachineId, u64)>>,
    },
    /// Undoes the retractions that it has seen.
    #[n(7)]
    Restore {
        /// The objects.
        #[n(0)]
        objects: Objects,
    },
    /// Gives each of these machines the name that it asked for, which others asked for too.
    #[n(8)]
    Settle {
        /// The machines, in order of id.
        #[n(0)]
        machines: Vec<MachineId>,
        /// The gateways that lost a station to another, and go on at stations of their own.
        #[cbor(n(1), decode_with = "ids_or_ignored")]
        parted: Option<Vec<MachineId>>,
        /// A removed machine that was admitted as several, and the admission that is true.
        #[cbor(n(2), decode_with = "choice_or_ignored")]
        choice: Option<Box<(MachineId, RecordId)>>,
    },
    /// Sets how much archives take from a producer.
    #[n(9)]
    Allow {
        /// The producers, in order of id. With none, it is for all that have no allowance of their own.
        #[n(0)]
        producers: Vec<MachineId>,
        /// Bytes a month.
        #[n(1)]
        monthly_bytes: u64,
    },
    /// Names batches without trusting them. That proves them older than whatever follows this record.
    #[n(10)]
    Date {
        /// The batches.
        #[n(0)]
        runs: Vec<Trust>,
    },
    /// Sets how many copies of each object the archives keep.
    #[n(11)]
    Copies {
        /// With none, every archive that has room keeps everything.
        #[n(0)]
        copies: Option<u8>,
    },
    /// Has other archives take over all that one holds, or ends that.
    #[n(12)]
    Drain {
        /// The archive.
        #[n(0)]
        archive: MachineId,
        /// False if it is to count again.
        #[n(1)]
        is_draining: bool,
    },
    /// Makes an admin a librarian, or ends that.
    #[n(13)]
    Librarian {
        /// Its laptop.
        #[n(0)]
        machine: MachineId,
        /// Whether it is one from now on.
        #[n(1)]
        is_named: bool,
    },
    /// Says what a guest may read, in place of the invitations that it has seen.
    #[n(20)]
    Invite {
        /// The guest.
        #[n(0)]
        guest: MachineId,
        /// Its stations, and until when.
        #[n(1)]
        invitation: Box<Invitation>,
    },
}

impl Deed {
    /// The batches that it names, whether or not it trusts them.
    pub(crate) fn runs(&self) -> &[Trust] {
        match self {
            Self::Remove { targets: runs }
            | Self::Vouch { trusted: runs }
            | Self::Restate { trusted: runs, .. }
            | Self::Date { runs } => runs,
            _ => &[],
        }
    }

    /// How long its record may be.
    fn most_bytes(&self) -> usize {
        if matches!(self, Self::Restate { .. }) { MAX_RESTATEMENT_BYTES } else { MAX_RECORD_BYTES }
    }

    fn has_offer(&self) -> bool {
        matches!(self, Self::Admit { machines, .. } if machines.iter().any(|it| it.offer.is_some()))
    }

    fn is_unknown_to_first_release(&self) -> bool {
        matches!(
            self,
            Self::Settle { .. }
                | Self::Allow { .. }
                | Self::Date { .. }
                | Self::Copies { .. }
                | Self::Drain { .. }
                | Self::Librarian { .. }
                | Self::Invite { .. }
        )
    }
}

/// What a machine asked to be.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Profile {
    /// Its signing key.
    #[n(0)]
    pub id: MachineId,
    /// Its role.
    #[n(1)]
    pub role: Role,
    /// Its name.
    #[n(2)]
    pub name: Text,
    /// Its site.
    #[n(3)]
    pub site: Option<Text>,
    /// Where it listens.
    #[n(4)]
    pub address: Option<Text>,
    /// An analyst's or a guest's public decryption key.
    #[n(5)]
    pub sealing_key: Option<SealingKey>,
    /// The machine's own signature over the fields above, so that no admin can put a sealing key or
    /// an address under another's id. Gateways have neither, and records leave theirs out.
    #[n(6)]
    pub consent: Option<Box<Signature>>,
    /// The removed gateway whose station this gateway takes over. The admin adds it: no request has one.
    #[n(7)]
    pub replaces: Option<Box<MachineId>>,
    /// What an archive offers, if it has said. Its consent covers this too.
    #[cbor(n(8), decode_with = "value_or_ignored")]
    pub offer: Option<Box<Offer>>,
}

impl Profile {
    /// Whether both say the same of all that a machine's first admission fixes.
    pub(crate) fn is_same_machine(&self, other: &Self) -> bool {
        self.has_same_powers(other) && (&self.name, &self.replaces) == (&other.name, &other.replaces)
    }

    pub(crate) fn has_same_powers(&self, other: &Self) -> bool {
        (self.role, &self.sealing_key) == (other.role, &other.sealing_key)
    }
}

/// A machine's place in a restatement. The rest of its profile is in an earlier admission.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct Seat {
    /// The machine.
    #[n(0)]
    pub id: MachineId,
    /// The role that the operator confirmed.
    #[n(1)]
    pub role: Role,
    /// Whether it is an admin.
    #[n(2)]
    pub admin: bool,
}

/// The batches of one producer that an admin trusts.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
#[cbor(context_bound = "Source")]
pub struct Trust {
    /// The producer.
    #[n(0)]
    pub machine: MachineId,
    /// Its trusted runs.
    #[n(1)]
    pub tips: Tips,
}

/// A trusted run of batches. Each batch names the one before it, so the last hash commits to all.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Tip {
    /// The run's first position.
    #[n(0)]
    pub start: u64,
    /// One past its last position.
    #[n(1)]
    pub end: u64,
    /// Its last batch.
    #[n(2)]
    pub id: BatchId,
}

#[derive(Encode, Decode)]
#[cbor(context_bound = "Source")]
struct Body {
    #[n(0)]
    author: MachineId,
    #[n(1)]
    parents: Heads,
    #[n(2)]
    deed: Deed,
    #[n(3)]
    sequel: Option<Sequel>,
}

/// What the first release does not write, and ignores.
#[derive(Default, Encode, Decode)]
#[cbor(context_bound = "Source")]
struct Sequel {
    /// The true deed, where that release must see [`NOTHING`] in its place.
    #[n(0)]
    deed: Option<Box<Deed>>,
    /// See [`Record::is_wary`].
    #[cbor(n(1), decode_with = "true_or_ignored")]
    is_wary: Option<bool>,
    /// See [`Record::leaves_theft_open`].
    #[cbor(n(2), decode_with = "true_or_ignored")]
    leaves_theft_open: Option<bool>,
    #[cbor(n(3), decode_with = "value_or_ignored")]
    unheard: Option<Box<Unheard>>,
    #[cbor(n(4), decode_with = "value_or_ignored")]
    notice: Option<Box<Notice>>,
    #[cbor(n(5), decode_with = "value_or_ignored")]
    charter: Option<Box<Charter>>,
    /// See [`Record::is_retirement`].
    #[cbor(n(6), decode_with = "true_or_ignored")]
    is_retirement: Option<bool>,
    /// See [`Record::unclosed`].
    #[cbor(n(7), decode_with = "value_or_ignored")]
    unclosed: Option<Vec<u32>>,
    #[cbor(n(8), decode_with = "value_or_ignored")]
    will: Option<Box<Will>>,
}

/// Earlier versions took a record whatever it had in this place.
fn true_or_ignored<C>(d: &mut Decoder<'_>, _: &mut C) -> Result<Option<bool>, minicbor::decode::Error> {
    let is_true = d.probe().bool().is_ok_and(|it| it);
    d.skip().map(|()| is_true.then_some(true))
}

/// Likewise.
fn ids_or_ignored<C>(
    d: &mut Decoder<'_>,
    _: &mut C,
) -> Result<Option<Vec<MachineId>>, minicbor::decode::Error> {
    let ids = d.probe().decode::<Vec<MachineId>>().ok().map(|ids| ids.into_boxed_slice().into_vec());
    d.skip().map(|()| ids)
}

/// Likewise.
fn choice_or_ignored<C>(
    d: &mut Decoder<'_>,
    context: &mut C,
) -> Result<Option<Box<(MachineId, RecordId)>>, minicbor::decode::Error> {
    Ok(match ids_or_ignored(d, context)?.as_deref() {
        Some([machine, record]) => Some(Box::new((*machine, RecordId::from_bytes(*record.as_bytes())))),
        _ => None,
    })
}

/// Likewise.
fn value_or_ignored<'a, C, T: Decode<'a, ()>>(
    d: &mut Decoder<'a>,
    _: &mut C,
) -> Result<Option<T>, minicbor::decode::Error> {
    let value = d.probe().decode().ok();
    d.skip().map(|()| value)
}

/// A deed that does nothing but join its parents.
pub(crate) const NOTHING: Deed = Deed::Restore { objects: Objects::NONE };

impl Body {
    fn signed_bytes(&self) -> Vec<u8> {
        [vec![if self.deed.has_offer() { LATER_LAYOUT } else { LAYOUT }, SUITE], encode(self)].concat()
    }

    fn hidden_deed(&self) -> Option<&Deed> {
        self.sequel.as_ref()?.deed.as_deref()
    }

    /// Whether each deed is in a place where all releases take it alike.
    fn is_in_order(&self, layout: u8) -> bool {
        match self.hidden_deed() {
            None => layout == LATER_LAYOUT || !self.deed.is_unknown_to_first_release(),
            Some(deed) => {
                self.deed == NOTHING
                    && (deed.is_unknown_to_first_release() || matches!(deed, Deed::Admit { .. }))
            }
        }
    }
}

/// What is kept of a record, for good. A gateway has ten thousand.
struct Parsed {
    id: RecordId,
    bytes: Bytes,
    author: MachineId,
    deed: Deed,
    has_sequel: bool,
    is_wary: bool,
    leaves_theft_open: bool,
    is_retirement: bool,
    /// If it has a note, a notice, a charter or a will.
    sequel: Option<Box<Sequel>>,
}

impl Parsed {
    fn of(id: RecordId, bytes: Bytes, Body { author, deed, sequel, .. }: Body) -> Self {
        let (has_sequel, mut sequel) = (sequel.is_some(), sequel.unwrap_or_default());
        let mut deed = sequel.deed.take().map_or(deed, |hidden| *hidden);
        // Decoding leaves a list room for four items, or for up to twice its length.
        match &mut deed {
            Deed::Admit { machines, .. } => tighten(machines),
            Deed::Retract { places: Some(places), .. } => tighten(places),
            Deed::Settle { machines, .. } | Deed::Allow { producers: machines, .. } => tighten(machines),
            Deed::Remove { targets: runs } | Deed::Vouch { trusted: runs } | Deed::Date { runs } => {
                tighten(runs)
            }
            _ => {}
        }
        let has_more = sequel.unheard.is_some()
            || sequel.notice.is_some()
            || sequel.charter.is_some()
            || sequel.will.is_some();
        Self {
            id,
            bytes,
            author,
            deed,
            has_sequel,
            is_wary: sequel.is_wary.is_some(),
            leaves_theft_open: sequel.leaves_theft_open.is_some(),
            is_retirement: sequel.is_retirement.is_some(),
            sequel: has_more.then(|| sequel.into()),
        }
    }
}

/// Moves a list to a block of its own size. Shrinking it in place would leave a hole beside every record.
fn tighten<T>(list: &mut Vec<T>) {
    let mut tight = Vec::with_capacity(list.len());
    tight.append(list);
    *list = tight;
}

/// A record whose signature is good. Whether its author had the right is for the [`crate::Roster`] to say.
#[derive(Clone)]
pub struct Record(Arc<Parsed>);

impl Record {
    /// Signs `deed` on any past. Honest code uses the [`crate::Roster`]'s builders, which sign on all
    /// that is known; tests use this to act as a thief.
    pub fn sign(signer: &Signer, parents: Heads, deed: Deed) -> Result<Self, Error> {
        if deed.is_unknown_to_first_release() {
            return Self::sign_hidden(signer, parents, deed);
        }
        let sequel = Some(Sequel::default());
        Self::of(signer, Body { author: signer.id(), parents, deed, sequel })
    }

    /// Signs a removal that is a cut-off, a vouching that denies a theft, a restatement under which a removal that it had
    /// not seen suspends any machine, or the founding of a mesh whose founder signs its first list of archives.
    pub fn sign_wary(signer: &Signer, parents: Heads, deed: Deed) -> Result<Self, Error> {
        let sequel = Some(Sequel { is_wary: Some(true), ..Sequel::default() });
        Self::of(signer, Body { author: signer.id(), parents, deed, sequel })
    }

    /// Signs a removal of machines that were not stolen.
    pub fn sign_retirement(signer: &Signer, parents: Heads, deed: Deed) -> Result<Self, Error> {
        let sequel = Some(Sequel { is_retirement: Some(true), ..Sequel::default() });
        Self::of(signer, Body { author: signer.id(), parents, deed, sequel })
    }

    /// Signs a removal with all that its plan says of it.
    pub fn sign_removal(
        signer: &Signer,
        parents: Heads,
        deed: Deed,
        plan: &RemovalPlan,
    ) -> Result<Self, Error> {
        let unclosed = BTreeSet::from_iter(&plan.unclosed);
        let targets = deed.runs().iter().zip(0..).filter(|(target, _)| unclosed.contains(&target.machine));
        let unclosed = Vec::from_iter(targets.map(|(_, place)| place));
        let mut sequel = Sequel { unclosed: (!unclosed.is_empty()).then_some(unclosed), ..Sequel::default() };
        match plan {
            RemovalPlan { is_cutoff: true, .. } => sequel.is_wary = Some(true),
            RemovalPlan { leaves_theft_open: true, .. } => sequel.leaves_theft_open = Some(true),
            RemovalPlan { is_retirement: true, .. } => sequel.is_retirement = Some(true),
            _ => {}
        }
        Self::of(signer, Body { author: signer.id(), parents, deed, sequel: Some(sequel) })
    }

    /// Signs a record that only says which archives could not be accounted for.
    pub(crate) fn sign_unheard(signer: &Signer, parents: Heads, unheard: Unheard) -> Result<Self, Error> {
        let sequel = Some(Sequel { unheard: Some(unheard.into()), ..Sequel::default() });
        Self::of(signer, Body { author: signer.id(), parents, deed: NOTHING, sequel })
    }

    /// Signs a record that only says which archives are about to be removed.
    pub(crate) fn sign_notice(signer: &Signer, parents: Heads, notice: Notice) -> Result<Self, Error> {
        let sequel = Some(Sequel { notice: Some(notice.into()), ..Sequel::default() });
        Self::of(signer, Body { author: signer.id(), parents, deed: NOTHING, sequel })
    }

    /// Signs a record that only carries an archive's will.
    pub fn sign_will(signer: &Signer, parents: Heads, will: Will) -> Result<Self, Error> {
        let sequel = Some(Sequel { will: Some(will.into()), ..Sequel::default() });
        Self::of(signer, Body { author: signer.id(), parents, deed: NOTHING, sequel })
    }

    /// Signs a record that only has a charter. That counts if the signer is the recovery key.
    pub fn sign_charter(signer: &Signer, parents: Heads, charter: Charter) -> Result<Self, Error> {
        let sequel = Some(Sequel { charter: Some(charter.into()), ..Sequel::default() });
        Self::of(signer, Body { author: signer.id(), parents, deed: NOTHING, sequel })
    }

    /// Signs a record in which the first release sees no deed.
    pub fn sign_hidden(signer: &Signer, parents: Heads, deed: Deed) -> Result<Self, Error> {
        let sequel = Some(Sequel { deed: Some(deed.into()), ..Sequel::default() });
        Self::of(signer, Body { author: signer.id(), parents, deed: NOTHING, sequel })
    }

    /// Signs as the first release did, which a thief still can. For tests.
    pub fn sign_version_1(signer: &Signer, parents: Heads, deed: Deed) -> Result<Self, Error> {
        Self::of(signer, Body { author: signer.id(), parents, deed, sequel: None })
    }

    fn of(signer: &Signer, body: Body) -> Result<Self, Error> {
        let mut bytes = body.signed_bytes();
        if bytes.len() + Signature::BYTES > body.deed.most_bytes() {
            return Err(Error::Full("in one record"));
        }
        let id = hash(signer.mesh(), &bytes);
        bytes.extend(signer.sign(Domain::Record, &bytes).as_bytes());
        Ok(Self(Arc::new(Parsed::of(id, bytes.into(), body))))
    }

    /// The bytes that an admission has as a rule, or the retirement of one machine.
    pub(crate) fn routine_bytes(
        author: MachineId,
        parents: Heads,
        deed: Deed,
        is_unclosed: bool,
        signature: &Signature,
    ) -> Vec<u8> {
        let is_retirement = matches!(deed, Deed::Remove { .. }).then_some(true);
        let sequel =
            Some(Sequel { is_retirement, unclosed: is_unclosed.then(|| vec![0]), ..Sequel::default() });
        [&Body { author, parents, deed, sequel }.signed_bytes()[..], signature.as_bytes()].concat()
    }

    /// Parses a record, and checks its signature.
    pub fn verify(mesh: MeshId, bytes: &[u8]) -> Result<Self, Error> {
        // A copy, because a slice would keep a whole network buffer alive for good.
        Self::verify_in(mesh, bytes, &())
    }

    /// The same, of bytes that are a part of `source`.
    pub(crate) fn verify_in(mesh: MeshId, bytes: &[u8], source: &impl Source) -> Result<Self, Error> {
        let (signed, signature) = split(bytes)?;
        let bytes = source.keep(bytes);
        let body = parse(bytes.slice(..signed.len()));
        if bytes.len() > body.as_ref().map_or(MAX_RECORD_BYTES, |body| body.deed.most_bytes()) {
            return Err(Error::Malformed("too long"));
        }
        let body = body?;
        let id = hash(mesh, signed);
        signature.verify(mesh, body.author, Domain::Record, signed).map_err(|_| Error::BadSignature)?;
        Ok(Self(Arc::new(Parsed::of(id, bytes, body))))
    }

    /// Who these bytes say signed them, unchecked.
    pub(crate) fn claimed_author(bytes: &Bytes) -> Result<MachineId, Error> {
        Ok(parse(bytes.slice_ref(split(bytes)?.0))?.author)
    }

    /// The id that these bytes would have, if they are a record.
    pub(crate) fn id_of(mesh: MeshId, bytes: &[u8]) -> Result<RecordId, Error> {
        Ok(hash(mesh, split(bytes)?.0))
    }

    /// The hash of all but the signature.
    pub fn id(&self) -> RecordId {
        self.0.id
    }

    /// The record as it is stored and sent.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Whether it is as the first release wrote them, and so has that release's meaning.
    pub fn is_version_1(&self) -> bool {
        self.bytes()[0] == LAYOUT && !self.0.has_sequel
    }

    /// Whether it was signed [so](Self::sign_wary). Those of earlier
    /// versions are not, and must go on meaning what they did.
    pub(crate) fn is_wary(&self) -> bool {
        self.0.is_wary
    }

    /// Whether a removal's author has not said whether its targets were stolen.
    pub(crate) fn leaves_theft_open(&self) -> bool {
        self.0.leaves_theft_open
    }

    /// Whether it was signed [so](Self::sign_retirement).
    pub(crate) fn is_retirement(&self) -> bool {
        self.0.is_retirement
    }

    /// Those of a removal's targets that had not signed that they were closed. Only readers ask, so they are decoded then.
    pub(crate) fn unclosed(&self) -> Vec<MachineId> {
        let Deed::Remove { targets } = self.deed() else { return Vec::new() };
        let body = parse(self.bytes().slice(..self.bytes().len() - Signature::BYTES));
        let places = body.ok().and_then(|body| body.sequel?.unclosed).unwrap_or_default();
        places.into_iter().filter_map(|at| Some(targets.get(at as usize)?.machine)).collect()
    }

    pub(crate) fn notice(&self) -> Option<&Notice> {
        self.0.sequel.as_ref()?.notice.as_deref()
    }

    pub(crate) fn will(&self) -> Option<&Will> {
        self.0.sequel.as_ref()?.will.as_deref()
    }

    pub(crate) fn charter(&self) -> Option<&Charter> {
        self.0.sequel.as_ref()?.charter.as_deref()
    }

    pub(crate) fn unheard(&self) -> Option<&Unheard> {
        self.0.sequel.as_ref()?.unheard.as_deref()
    }

    /// Who signed it.
    pub fn author(&self) -> MachineId {
        self.0.author
    }

    /// The heads of its author's roster.
    pub fn parents(&self) -> Heads {
        let mut body = Decoder::new(&self.bytes()[2..]);
        let parents = body.array().and_then(|_| body.decode::<MachineId>()).and_then(|_| body.decode());
        parents.expect("this is how its body began to be decoded")
    }

    /// What it does.
    pub fn deed(&self) -> &Deed {
        &self.0.deed
    }
}

impl fmt::Debug for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Record").field("id", &self.id()).field("author", &self.author()).finish()
    }
}

fn split(bytes: &[u8]) -> Result<(&[u8], Signature), Error> {
    if bytes.len() > MAX_RESTATEMENT_BYTES {
        return Err(Error::Malformed("too long"));
    }
    let (signed, signature) = bytes.split_last_chunk().ok_or(Error::Malformed("too short"))?;
    Ok((signed, Signature::from_bytes(*signature)))
}

fn parse(signed: Bytes) -> Result<Body, Error> {
    match &signed[..] {
        [layout @ (LAYOUT | LATER_LAYOUT), SUITE, cbor @ ..] => decode_with(cbor, &mut signed.clone())
            .filter(|body| Body::is_in_order(body, *layout) && crate::cbor::is_well_formed(cbor))
            .ok_or(Error::Malformed("bad encoding")),
        [_, _, ..] => Err(Error::UnknownVersion),
        _ => Err(Error::Malformed("too short")),
    }
}

fn hash(mesh: MeshId, signed: &[u8]) -> RecordId {
    RecordId::from_bytes(Domain::Record.digest(mesh, signed))
}

pub(crate) fn encode(value: &impl Encode<()>) -> Vec<u8> {
    minicbor::to_vec(value).expect("writing to memory cannot fail")
}

/// Decodes one value that fills `bytes`.
pub(crate) fn decode<'a, T: Decode<'a, ()>>(bytes: &'a [u8]) -> Option<T> {
    decode_with(bytes, &mut ())
}

fn decode_with<'a, C, T: Decode<'a, C>>(bytes: &'a [u8], context: &mut C) -> Option<T> {
    let mut decoder = minicbor::Decoder::new(bytes);
    let value = decoder.decode_with(context).ok()?;
    (decoder.position() == bytes.len()).then_some(value)
}
