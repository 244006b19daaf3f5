use blindmesh_pack::delta::Sketcher;
use blindmesh_seal::{Base, Entropy, ObjectId, SeededEntropy};

use super::locks::{Picker, search};
use super::memo::{Losses, Memo, Prospect, Secrets, Subject, Version};

/// A thief has this, as it has all else on the card.
const SECRET: [u8; 32] = [7; 32];

fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    SeededEntropy::new([1; 32]).fill(&mut bytes);
    bytes
}

/// Also its encrypted part, and the hashes that this hides.
fn memo_of(file: &[u8]) -> (Memo, Vec<u8>, Vec<u8>) {
    let (picker, mut sketcher) = (Picker::after(file, usize::MAX, &SECRET), Sketcher::new(0));
    sketcher.update(file);
    let base = Base { id: ObjectId::from_bytes([1; 32]), position: 0, file: None, rests_on: None };
    let mut memo = Memo {
        subject: Subject { name_hash: [0; 32], offset: 0, priority: Default::default(), overwrites: false },
        size: file.len() as u64,
        chain: vec![Version { base, sent_bytes: 0, is_demoted: false }],
        losses: Losses { rotted: 0, unread: 0, write_offs: 0 },
        prospect: Prospect::Dense,
        window_bytes: picker.window_bytes,
        changes_throughout: false,
        locks: Vec::new(),
        is_bereft: false,
        has_left: false,
    };
    let sketch = sketcher.finish();
    let sealed = memo.seal(Secrets { sketch: sketch.clone(), maps: Vec::new() }, &picker.windows);
    (memo, sealed, sketch.into_bytes())
}

#[test]
fn a_memo_confirms_no_guess_at_a_block_without_a_whole_window_of_its_file() {
    let file = noise(400_000);
    let (memo, sealed, hashes) = memo_of(&file);
    let on_the_card = [minicbor::to_vec(&memo).unwrap(), sealed.clone()].concat();
    assert!(hashes.chunks_exact(12).all(|hash| !on_the_card.windows(8).any(|bytes| bytes == &hash[4..])));

    let opens = |guess: &[u8]| {
        let window = search(guess, memo.window_bytes, &memo.locks, &SECRET);
        memo.open(sealed.clone(), window.as_slice(), 0).is_some()
    };
    let mut nearly = file.clone();
    nearly.iter_mut().step_by(32 << 10).for_each(|byte| *byte ^= 1);
    assert!(!opens(&nearly));
    assert!(opens(&file[12_345..]));
}

#[test]
fn a_few_readings_among_zeros_get_no_lock_and_so_no_memo() {
    let file = [vec![0; 8192], noise(1000), vec![0; 300_000]].concat();
    assert!(Picker::after(&file, usize::MAX, &SECRET).windows.is_empty());
}
