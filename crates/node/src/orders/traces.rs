//! What is left of a delivery once its name is gone: because it was long ago, or because another card made it.
//!
//! The latest few keep a tag of the name. The rest are summed up by each admin's greatest rank, so none is forgotten.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;
use blindmesh_sync::orders::{Delivery, OrderId, Outcome, Reason};
use blindmesh_unseal::OrderSecret;
use minicbor::{Decode, Encode};

use super::instruction::Rank;
use super::standing::Addressee;

/// Each costs up to 28 bytes in every description.
const TAGS: usize = 8;

/// As a description has them.
pub(super) type Deliveries = Vec<(MachineId, Vec<Delivery>)>;

/// The greatest rank is first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub(super) struct Traces(#[n(0)] Vec<(Rank, Option<u64>)>);

/// The rank goes in, so that one name's tags are all unlike.
pub(super) fn tag(secret: &OrderSecret, rank: Rank, name: &str) -> u64 {
    secret.tag(&minicbor::to_vec((rank, name)).expect("a Vec takes any write"))
}

impl Traces {
    pub fn extend(&mut self, more: impl IntoIterator<Item = (Rank, Option<u64>)>) {
        self.0.extend(more);
        self.0.sort_by_key(|&it| Reverse(it));
        self.0.dedup();
        self.0.iter_mut().filter(|it| it.1.is_some()).skip(TAGS).for_each(|it| it.1 = None);
        let mut summed_up = BTreeSet::new();
        self.0.retain(|&((.., author), tag)| tag.is_some() || summed_up.insert(author));
    }

    /// Takes in those of another card's deliveries that are news.
    pub fn merge(&mut self, told: &Deliveries, is_news: impl Fn(OrderId) -> bool) {
        for &(author, ref deliveries) in told {
            let news = deliveries.iter().filter(|it| is_news(OrderId { author, serial: it.serial }));
            self.extend(news.map(|it| ((it.precedence, it.serial, author), it.tag)));
        }
    }

    pub fn tell(&self, is_admin: impl Fn(MachineId) -> bool) -> Deliveries {
        let mut told = BTreeMap::<_, Vec<_>>::new();
        for &((precedence, serial, author), tag) in &self.0 {
            told.entry(author).or_default().push(Delivery { precedence, serial, tag });
        }
        told.into_iter().filter(|&(author, _)| is_admin(author)).collect()
    }

    /// How an order for a file has to end, if a later one has had its name, or may have.
    pub fn judge(&self, to: &Addressee, rank: Rank, name: &str) -> Option<Outcome> {
        let mut later =
            self.0.iter().filter(|&&(other @ (.., author), _)| other > rank && to.roster.is_admin(author));
        if later.clone().any(|&(other, its_tag)| its_tag == Some(tag(to.secret, other, name))) {
            return Some(Outcome::Replaced);
        }
        later.any(|(_, tag)| tag.is_none()).then_some(Outcome::Refused(Reason::TooMany))
    }
}
