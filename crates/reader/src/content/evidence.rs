//! What two files are compared by, and the answers so far, so that no listing fetches the same bytes twice.
//!
//! Each answer is kept as a hash of its question and its answer. So it says nothing of the bytes, and one that rots is only asked again.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;

use blindmesh_seal::ObjectId;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::catalog::labels::Digest;
use crate::content::comparing::RowCache;
use crate::resolve::layout::{Layout, Lookup};

/// They are all forgotten when there are this many, which take 16 MiB.
const MAX_VERDICTS: usize = 1 << 20;

/// See [`Evidence::unless_slow`].
pub(crate) const SIDE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

type Verdict = [u8; 16];

/// Where labels and bytes come from. Each question gives `None` if it cannot be answered now, and the conflict then stays.
pub(crate) trait Evidence: Lookup {
    async fn digest_of(&self, part: ObjectId) -> Option<Digest>;
    async fn bytes_of(&self, file: &Layout, range: Range<u64>) -> Option<Vec<u8>>;

    /// Gives up on what a read can do without, such as bytes of another file that lie in a bucket which is down.
    async fn unless_slow<R>(&self, work: impl Future<Output = Option<R>>) -> Option<R> {
        work.await
    }

    /// Where verdicts are remembered, if any name is asked about twice.
    fn verdicts(&self) -> Option<&Verdicts> {
        None
    }
}

/// All that a comparison's answer rests on.
pub(crate) struct Question(blake3::Hasher);

pub(crate) struct Verdicts {
    file: PathBuf,
    /// They are read when the first is needed.
    known: Mutex<Option<HashSet<Verdict>>>,
    pub rows: RowCache,
}

/// The answer to a question, for which bytes are compared only if there is none yet.
pub(crate) async fn remembered(
    question: Question,
    evidence: &impl Evidence,
    compare: impl Future<Output = Option<bool>>,
) -> Option<bool> {
    if let Some(answer) = evidence.verdicts().and_then(|verdicts| verdicts.answer(&question)) {
        return Some(answer);
    }
    let answer = compare.await?;
    evidence.verdicts().inspect(|verdicts| verdicts.note_choice(&question, &[false, true], &answer));
    Some(answer)
}

impl Question {
    pub fn new(kind: &str, facts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key(kind);
        for fact in facts {
            hasher.update(&(fact.len() as u64).to_le_bytes()).update(fact);
        }
        Self(hasher)
    }

    fn answered(&self, answer: usize) -> Verdict {
        let mut verdict = Verdict::default();
        self.0.clone().update(&(answer as u64).to_le_bytes()).finalize_xof().fill(&mut verdict);
        verdict
    }
}

impl Verdicts {
    pub fn new(file: PathBuf) -> Self {
        Self { file, known: Mutex::new(None), rows: RowCache::default() }
    }

    pub fn answer(&self, question: &Question) -> Option<bool> {
        self.choice(question, &[false, true])
    }

    /// The answer to a question that has these.
    pub fn choice<T: Copy>(&self, question: &Question, choices: &[T]) -> Option<T> {
        let known = self.known();
        (0..choices.len()).find(|&at| known.contains(&question.answered(at))).map(|at| choices[at])
    }

    pub fn note_choice<T: PartialEq>(&self, question: &Question, choices: &[T], answer: &T) {
        let Some(answer) = choices.iter().position(|it| it == answer) else { return };
        let (mut known, verdict) = (self.known(), question.answered(answer));
        if known.len() >= MAX_VERDICTS {
            known.clear();
        }
        if known.insert(verdict)
            && let Err(error) = self.append(&verdict, known.len() == 1)
        {
            tracing::debug!(%error, "a comparison of two files will be made again after a restart");
        }
    }

    fn known(&self) -> MappedMutexGuard<'_, HashSet<Verdict>> {
        let read = || fs::read(&self.file).unwrap_or_default().as_chunks().0.iter().copied().collect();
        MutexGuard::map(self.known.lock(), |known| known.get_or_insert_with(read))
    }

    fn append(&self, verdict: &Verdict, is_first: bool) -> io::Result<()> {
        let mut file = File::options().create(true).append(true).open(&self.file)?;
        // A crash can leave half of one.
        let len = if is_first { 0 } else { file.metadata()?.len() };
        file.set_len(len - len % size_of::<Verdict>() as u64)?;
        file.write_all(verdict)
    }
}
