//! Keeping a connection's frames in order while a job checks one of them.

use std::collections::VecDeque;

use bytes::Bytes;

#[derive(Default)]
pub(crate) struct FrameQueue {
    is_checking: bool,
    behind: VecDeque<Bytes>,
}

impl FrameQueue {
    /// The frame, if it is its turn. Otherwise it is kept until it is.
    pub fn admit(&mut self, frame: Bytes) -> Option<Bytes> {
        if self.is_checking {
            self.behind.push_back(frame);
            return None;
        }
        Some(frame)
    }

    pub fn set_checking(&mut self, is_checking: bool) {
        self.is_checking = is_checking;
    }

    /// The next frame that waited, unless another check has begun.
    pub fn next(&mut self) -> Option<Bytes> {
        self.behind.pop_front_if(|_| !self.is_checking)
    }
}
