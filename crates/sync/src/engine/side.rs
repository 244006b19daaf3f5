//! The parts that only some roles have.

use std::sync::Arc;

use blindmesh_roster::Role;
use blindmesh_store::Outboxes;

use crate::holder::Holder;
use crate::keys::Keys;
use crate::membership::Challenges;
use crate::publisher::Publisher;
use crate::query::Responder;

#[allow(clippy::large_enum_variant, reason = "there is one in a process")]
pub(super) enum Side {
    Gateway { publisher: Publisher },
    Analyst { publisher: Publisher, keys: Keys },
    Archive { holder: Holder, keys: Keys, responder: Responder, challenges: Challenges },
}

impl Side {
    /// Only an archive has no outbox. A guest's stays empty.
    pub fn new(role: Role, outbox: Option<Arc<Outboxes>>) -> Self {
        match (role, outbox) {
            (Role::Gateway, Some(outbox)) => Self::Gateway { publisher: Publisher::new(outbox) },
            (Role::Analyst | Role::Guest, Some(outbox)) => {
                Self::Analyst { publisher: Publisher::new(outbox), keys: Keys::default() }
            }
            (Role::Archive, _) | (_, None) => {
                let (holder, keys, responder, challenges) = Default::default();
                Self::Archive { holder, keys, responder, challenges }
            }
        }
    }

    pub fn role(&self) -> Role {
        match self {
            Self::Gateway { .. } => Role::Gateway,
            Self::Analyst { .. } => Role::Analyst,
            Self::Archive { .. } => Role::Archive,
        }
    }

    pub fn publisher(&self) -> Option<&Publisher> {
        match self {
            Self::Gateway { publisher } | Self::Analyst { publisher, .. } => Some(publisher),
            Self::Archive { .. } => None,
        }
    }

    /// Calls the publisher. Without one, the answer is the default: nothing, or no.
    pub fn with_publisher<T: Default>(&mut self, call: impl FnOnce(&mut Publisher) -> T) -> T {
        match self {
            Self::Gateway { publisher } | Self::Analyst { publisher, .. } => call(publisher),
            Self::Archive { .. } => T::default(),
        }
    }

    pub fn with_keys<T: Default>(&mut self, call: impl FnOnce(&mut Keys) -> T) -> T {
        match self {
            Self::Analyst { keys, .. } | Self::Archive { keys, .. } => call(keys),
            Self::Gateway { .. } => T::default(),
        }
    }

    pub fn with_holder<T: Default>(&mut self, call: impl FnOnce(&mut Holder) -> T) -> T {
        match self {
            Self::Archive { holder, .. } => call(holder),
            Self::Gateway { .. } | Self::Analyst { .. } => T::default(),
        }
    }
}
