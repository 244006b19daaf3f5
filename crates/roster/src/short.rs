//! Short forms of a gateway's retirement and admission, for a radio.
//!
//! One leaves out what its receiver can work out from some heads that it has, the *base*. It is turned back into the
//! record's own bytes before anything else looks at it, so no rule knows of it, and the signature vouches for the result.

use blindmesh_seal::{BatchId, Heads, MachineId, Signature};
use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::past::Past;
use crate::record::{decode, encode};
use crate::{Deed, Error, Profile, Record, Role, Roster, Text, Tip, Trust};

/// The first bytes of a machine's id, if the base has admitted no other that starts so.
type Initials = u32;

/// With no `parents`, those are the record before it, or the base for the first.
#[derive(Encode, Decode)]
#[cbor(flat)]
#[rustfmt::skip]
enum Short {
    #[n(0)] Retirement {
        #[n(0)] author: Initials,
        #[n(1)] signature: Signature,
        #[n(2)] target: Initials,
        #[n(3)] is_unclosed: bool,
        /// Each has its start and its length as differences from those of the one before, modulo 2⁶⁴.
        #[n(4)] tips: Vec<(i64, i64, BatchId)>,
        #[n(5)] parents: Option<Heads>,
    },
    #[n(1)] Admission {
        #[n(0)] author: Initials,
        #[n(1)] signature: Signature,
        #[n(2)] id: MachineId,
        #[n(3)] name: Text,
        #[n(4)] replaces: Option<Initials>,
        #[n(5)] site: Option<Text>,
        #[n(6)] parents: Option<Heads>,
    },
}

impl Roster {
    /// These records, each in its short form if it has one, for a peer that has declared `base`.
    pub fn shorten(&self, base: &Heads, records: &[Record]) -> Vec<Bytes> {
        let (known, mut before) = (self.graph().closure_of(base.iter()).ok(), base.clone());
        let shorten = |record: &Record| {
            let before = std::mem::replace(&mut before, Heads::new([record.id()]));
            let gives_it = |short: &Vec<u8>, known| {
                self.bytes_of_short(short, known, &before).is_some_and(|it| it == *record.bytes())
            };
            let short =
                known.as_ref().and_then(|known| short_of(record, &before).filter(|it| gives_it(it, known)));
            short.map_or_else(|| record.bytes().clone(), Bytes::from)
        };
        records.iter().map(shorten).collect()
    }

    /// Undoes [`Self::shorten`].
    pub fn lengthen(&self, base: &Heads, records: &mut [Bytes]) -> Result<(), Error> {
        let (known, mut before) = (self.graph().closure_of(base.iter())?, base.clone());
        for bytes in records {
            // A record begins with its layout's number, and a short form with the head of an array.
            if bytes.first().is_some_and(|first| first >> 5 == 4) {
                *bytes = self
                    .bytes_of_short(bytes, &known, &before)
                    .ok_or(Error::Malformed("bad short form"))?
                    .into();
            }
            before = Heads::new([Record::id_of(self.mesh(), bytes)?]);
        }
        Ok(())
    }

    fn bytes_of_short(&self, short: &[u8], known: &Past, before: &Heads) -> Option<Vec<u8>> {
        let machine = |initials: Initials| self.graph().only_machine_from(&initials.to_be_bytes(), known);
        let or_before = |parents: Option<Heads>| parents.unwrap_or_else(|| before.clone());
        Some(match decode(short)? {
            Short::Retirement { author, signature, target, is_unclosed, tips, parents } => {
                let tips =
                    tips.into_iter().scan((0u64, 0u64), |(start, length), (more_start, more_length, id)| {
                        (*start, *length) =
                            (start.wrapping_add_signed(more_start), length.wrapping_add_signed(more_length));
                        Some(Tip { start: *start, end: start.wrapping_add(*length), id })
                    });
                let deed =
                    Deed::Remove { targets: vec![Trust { machine: machine(target)?, tips: tips.collect() }] };
                Record::routine_bytes(machine(author)?, or_before(parents), deed, is_unclosed, &signature)
            }
            Short::Admission { author, signature, id, name, replaces, site, parents } => {
                let replaces = replaces.map_or(Some(None), |old| machine(old).map(Box::new).map(Some))?;
                let (role, address, sealing_key, consent, offer) = (Role::Gateway, None, None, None, None);
                let profile =
                    Profile { id, role, name, site, address, sealing_key, consent, replaces, offer };
                let deed = Deed::Admit { admin: false, machines: vec![profile] };
                Record::routine_bytes(machine(author)?, or_before(parents), deed, false, &signature)
            }
        })
    }
}

/// It may leave out something that the record has, so it must be checked.
fn short_of(record: &Record, before: &Heads) -> Option<Vec<u8>> {
    let initials = |id: &MachineId| Initials::from_be_bytes(std::array::from_fn(|at| id.as_bytes()[at]));
    let (author, signature) =
        (initials(&record.author()), Signature::from_bytes(*record.bytes().last_chunk()?));
    let parents = Some(record.parents()).filter(|it| it != before);
    let short = match record.deed() {
        Deed::Remove { targets } if targets.len() == 1 => {
            let tips = targets[0].tips.iter().scan((0u64, 0u64), |last, tip| {
                let length = tip.end.wrapping_sub(tip.start);
                let (start, earlier) = std::mem::replace(last, (tip.start, length));
                Some((
                    tip.start.wrapping_sub(start).cast_signed(),
                    length.wrapping_sub(earlier).cast_signed(),
                    tip.id,
                ))
            });
            let (target, is_unclosed) = (initials(&targets[0].machine), !record.unclosed().is_empty());
            Short::Retirement { author, signature, target, is_unclosed, tips: tips.collect(), parents }
        }
        Deed::Admit { machines, .. } if machines.len() == 1 => {
            let Profile { id, name, site, replaces, .. } = machines[0].clone();
            Short::Admission {
                author,
                signature,
                id,
                name,
                replaces: replaces.as_deref().map(initials),
                site,
                parents,
            }
        }
        _ => return None,
    };
    Some(encode(&short))
}
