//! What a read gives: a value that cannot be had without telling someone of its doubts.

use crate::Doubts;

/// A file or a listing, with every reason to think that it is not the last write, or not all of it.
///
/// The value comes out only through [`tell`](Self::tell), so no way of reading can forget a doubt, or keep only
/// the kinds that it knows of.
#[must_use]
#[derive(Clone, Debug)]
pub struct Answer<T> {
    pub(crate) value: T,
    pub(crate) doubts: Doubts,
}

/// A way to reach whoever asked: standard error, or an HTTP header.
pub trait Warn {
    /// Passes on all of these.
    fn warn_of(&mut self, doubts: &Doubts);
}

/// Keeps them for a caller that will tell of them later.
impl Warn for Doubts {
    fn warn_of(&mut self, doubts: &Doubts) {
        self.extend(doubts.iter().cloned());
    }
}

impl<T> Answer<T> {
    /// Tells the user of the doubts, and gives the value.
    pub fn tell(self, user: &mut impl Warn) -> T {
        user.warn_of(&self.doubts);
        self.value
    }

    /// Gives the value and tells nobody. It is for code that shows no part of the value to a user.
    pub fn despite_doubts(self) -> T {
        self.value
    }

    pub(crate) fn map<U>(self, change: impl FnOnce(T) -> U) -> Answer<U> {
        Answer { value: change(self.value), doubts: self.doubts }
    }
}
