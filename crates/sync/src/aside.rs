//! Signing and checking with the engine let go, so that an archive can use more than one core.
//!
//! A rule is cut in two: work that needs none of the engine's state, and what is then done with its result.
//! Anything may happen in between, so the second half must look afresh at all that it relies on.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::cx::cx;
use crate::job::{Outcome, Work};
use crate::refusal::Handled;
use crate::{ConnId, Engine};

/// The second half of a rule.
pub(crate) type Sequel = Box<dyn FnOnce(&mut Engine) -> Handled + Send>;

/// Keeps a connection's frames in order while one of them is being checked.
#[derive(Default)]
pub(crate) struct Turnstile {
    is_checking: bool,
    behind: VecDeque<Bytes>,
}

impl Turnstile {
    /// The frame, if it is its turn. Otherwise it is kept until it is.
    pub fn admit(&mut self, frame: Bytes) -> Option<Bytes> {
        if self.is_checking {
            self.behind.push_back(frame);
            return None;
        }
        Some(frame)
    }

    pub fn hold(&mut self) {
        self.is_checking = true;
    }

    fn next(&mut self) -> Option<Bytes> {
        self.behind.pop_front_if(|_| !self.is_checking)
    }
}

impl Engine {
    /// Has `work` done outside the engine, and `then` inside it.
    pub(crate) fn aside<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> T + Send + 'static,
        then: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        let work = move || -> Sequel {
            let result = work();
            Box::new(move |engine| {
                then(engine, result);
                Ok(())
            })
        };
        self.run(Work::Aside(Box::new(work)));
    }

    /// The same for the frame in hand. The connection's later frames wait for `then`, which is dropped
    /// with them if the connection closes first.
    pub(crate) fn check_aside<T: Send + 'static>(
        &mut self,
        conn: ConnId,
        check: impl FnOnce() -> T + Send + 'static,
        then: impl FnOnce(&mut Self, T) -> Handled + Send + 'static,
    ) -> Handled {
        let work = move || -> Sequel {
            let checked = check();
            Box::new(move |engine| then(engine, checked))
        };
        cx!(self).check(conn, Work::Aside(Box::new(work)));
        Ok(())
    }

    /// Routes the outcome of a check, and then the frames that waited for it.
    pub(crate) fn end_check(&mut self, conn: ConnId, outcome: Outcome) {
        let Some(open) = self.conns.get_mut(conn) else { return };
        open.turnstile.is_checking = false;
        if let Err(reason) = self.route_outcome(outcome) {
            self.refuse(conn, reason);
        }
        self.route_news();
        while let Some(frame) = self.conns.get_mut(conn).and_then(|open| open.turnstile.next()) {
            self.take_frame(conn, frame);
        }
    }
}
