mod by_hand;
mod early;
mod radio;
mod transport;

/// A caller that has nothing to send early.
impl<F: Fn()> super::Caller for F {
    fn on_answer(&self) {
        self();
    }

    fn wants_head_start(&self) -> bool {
        false
    }

    fn early_frames(&self, _: usize) -> Vec<u8> {
        Vec::new()
    }
}
