//! Following TLS records as they pass, to know what rustls is holding. It does not say.

const HEADER_BYTES: usize = 5;

/// The record that is arriving.
#[derive(Default)]
pub struct Records {
    header: [u8; HEADER_BYTES],
    partial_bytes: usize,
    widest_bytes: usize,
}

impl Records {
    pub fn pass(&mut self, mut ciphertext: &[u8]) {
        while let Some(&byte) = ciphertext.first() {
            let step = match self.header.get_mut(self.partial_bytes) {
                Some(next) => {
                    *next = byte;
                    1
                }
                None => ciphertext.len().min(self.record_bytes() - self.partial_bytes),
            };
            (self.partial_bytes, ciphertext) = (self.partial_bytes + step, &ciphertext[step..]);
            self.widest_bytes = self.widest_bytes.max(self.partial_bytes);
            if self.partial_bytes == self.record_bytes() {
                self.partial_bytes = 0;
            }
        }
    }

    /// The most that rustls has had to keep at once. Its buffer stays that size until it is empty.
    pub fn widest_bytes(&self) -> usize {
        self.widest_bytes
    }

    /// If no record is incomplete, starts measuring afresh, and returns the last measure.
    pub fn take_if_whole(&mut self) -> Option<usize> {
        (self.partial_bytes == 0).then(|| std::mem::take(&mut self.widest_bytes))
    }

    fn record_bytes(&self) -> usize {
        let [.., high, low] = self.header;
        HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ends_of_records_are_found_however_the_bytes_are_cut() {
        let stream = [&[23, 3, 3, 1, 0][..], &[9; 256], &[23, 3, 3, 0, 0], &[23, 3, 3, 0, 2, 9, 9]].concat();
        for cut in 1..stream.len() {
            let (mut records, (before, after)) = (Records::default(), stream.split_at(cut));
            records.pass(before);
            assert_eq!(records.widest_bytes(), cut.min(261));
            assert_eq!(records.take_if_whole().is_some(), [261, 266].contains(&cut));
            records.pass(after);
            assert!(records.take_if_whole().is_some());
        }
    }
}
