//! What an order says. It is the same for every gateway of one command, and for its transcript.

use blindmesh_sync::orders::OrderId;
use minicbor::{Decode, Encode};

use super::Setting;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct Instruction {
    /// In seconds since 1970, by its author's clock.
    #[n(0)] pub given_at_s: u64,
    /// Each other admin's last order to any of those gateways, as far as its author knew.
    #[n(1)] pub after: Vec<OrderId>,
    #[n(2)] pub task: Task,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(super) enum Task {
    /// It holds for so many seconds from when it was given, or else for good.
    #[n(0)] Set { #[n(0)] settings: Vec<Setting>, #[n(1)] for_s: Option<u64> },
    #[n(1)] Send(#[n(0)] SentFile),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct SentFile {
    #[n(0)] pub name: String,
    #[n(1)] pub size: u64,
    /// It opens the order's attachment.
    #[cbor(n(2), with = "minicbor::bytes")] pub key: [u8; 32],
}

impl Instruction {
    pub fn settings(&self) -> &[Setting] {
        if let Task::Set { settings, .. } = &self.task { settings } else { &[] }
    }

    pub fn sets(&self, key: u8) -> bool {
        self.settings().iter().any(|setting| setting.key == key)
    }

    pub fn file(&self) -> Option<&SentFile> {
        if let Task::Send(file) = &self.task { Some(file) } else { None }
    }

    pub fn until_s(&self) -> Option<u64> {
        let Task::Set { for_s, .. } = self.task else { return None };
        Some(self.given_at_s.saturating_add(for_s?))
    }
}

/// An order, and the orders that its author knew of.
pub(super) type Rival<'a> = (OrderId, &'a [OrderId]);

/// Which of some orders for one setting, or for one file's name, stands. It follows from those orders alone.
///
/// An order beats all that its author had given or knew of, whatever the clocks said. Of those that are left, which
/// were given without knowing of each other, the greatest serial stands, and that is as a rule the later.
pub(super) fn winner(rivals: &[Rival]) -> Option<OrderId> {
    let is_beaten = |id: OrderId| {
        let mut known =
            rivals.iter().filter(|rival| rival.0 != id).flat_map(|rival| rival.1.iter().chain([&rival.0]));
        known.any(|known| known.author == id.author && known.serial >= id.serial)
    };
    rivals.iter().map(|rival| rival.0).max_by_key(|&id| (!is_beaten(id), id.serial, id.author))
}
