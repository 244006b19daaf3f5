//! What an order says. It is the same for every gateway of one command, and for its transcript.

use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};

use super::Setting;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct Instruction {
    /// In seconds since 1970, by its author's clock.
    #[n(0)] pub given_at_s: u64,
    /// Above that of every order that its author knew of, whatever the clocks said. Otherwise it goes by the time.
    #[n(1)] pub precedence: u64,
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

/// Of the orders for one setting, or for one file's name, that with the greatest rank stands.
///
/// If a thief has used up the precedences, the serials decide, and so the clocks do.
pub(super) type Rank = (u64, u64, MachineId);
