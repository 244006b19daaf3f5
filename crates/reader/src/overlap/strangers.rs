//! Finding the old copies of a file among the many that have had its names since.
//!
//! Each file's opening is fetched once, so the cost follows the number of files and not of pairs.

use super::{BEYOND_A_HEADER, Heirs, Overlap, Row, RowTime, first_row, with_sides};
use crate::Result;
use crate::catalog::Object;
use crate::evidence::{Evidence, Opening, Question};
use crate::layout::{Layout, Parts};
use crate::naming::{Files, Kinship, Place};

/// Why a file's opening is not known for good.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Unknown {
    /// It has no row, and may yet get one.
    NotYet,
    Unreadable,
}

impl Overlap {
    /// The strangers that begin as the file does, or cannot be read now.
    pub(super) async fn heirs_among_strangers(&self, evidence: &impl Evidence) -> Result<Heirs> {
        let keys = Vec::from_iter(self.strangers.iter().flat_map(|it| it.to_le_bytes()));
        let are_unlike =
            |count: usize| Question::new("begins as none of", &[&self.older.fingerprint, &keys[..count * 8]]);
        let is_answered =
            |&count: &usize| evidence.verdicts().is_some_and(|it| it.answer(&are_unlike(count)).is_some());
        // Strangers come one after another, so an earlier listing has answered for the first of them.
        let answered = (1..=self.strangers.len()).rfind(is_answered).unwrap_or(0);
        let (mut unlike, mut alike) = (answered, Vec::new());
        let Some(own) = self.end.key_of_file().filter(|_| answered < self.strangers.len()) else {
            return Ok(Vec::new());
        };
        let ours = self.opening_of(own, Some(self.older.end.clone()), evidence).await;
        for (index, &file) in self.strangers.iter().enumerate().skip(answered) {
            match (ours, self.opening_of(file, None, evidence).await) {
                (Err(Unknown::NotYet), _) | (_, Err(Unknown::NotYet)) => {}
                (Ok(ours), Ok(theirs)) if !may_be_alike(ours, theirs) => {
                    unlike += usize::from(unlike == index)
                }
                _ => alike.push(file),
            }
        }
        if let Some(verdicts) = evidence.verdicts().filter(|_| unlike > answered) {
            verdicts.note(&are_unlike(unlike), true);
        }
        let (end, is_aside) = (self.end.clone(), self.is_aside);
        let heirs = evidence.query(move |snapshot, visibility| {
            let (files, mut found) = (Files { snapshot, visibility }, Vec::new());
            for &file in &alike {
                found.extend(files.ends_beside(file, &end)?.into_iter().map(|it| (it, Kinship::Elsewhere)));
            }
            let mut heirs = files.heirs_among(&end, found)?;
            for heir in &mut heirs {
                // Their gateway may have both in its folder.
                heir.may_hide &= is_aside || !files.is_on_disk_of(&end, &heir.end)?;
            }
            with_sides(files, heirs)
        });
        heirs.await
    }

    /// That of the file with this key, as it is up to `end`, or at its longest.
    async fn opening_of(
        &self,
        file: u64,
        end: Option<Object>,
        evidence: &impl Evidence,
    ) -> Result<Opening, Unknown> {
        let fetch = async || {
            let (beside, end) = (self.end.clone(), end.clone());
            let found = evidence.query(move |snapshot, visibility| {
                let files = Files { snapshot, visibility };
                let longest = files.ends_beside(file, &beside)?.into_iter().max_by_key(Object::part_end);
                let Some(end) = end.clone().or(longest) else { return Ok(None) };
                let (end, place) = files.follow(end)?;
                let Some(shown) = files.shown_end(&end)? else { return Ok(None) };
                Ok(Some((
                    Parts::new(shown, snapshot, visibility).layout()?.clone(),
                    matches!(place, Place::Named),
                )))
            });
            let (layout, may_grow) = found.await.or(Err(Unknown::Unreadable))?.ok_or(Unknown::NotYet)?;
            match opening(&layout, evidence).await.ok_or(Unknown::Unreadable)? {
                // What follows a gap is not how the file will begin once that is filled.
                _ if layout.gaps().next().is_some() => Err(Unknown::Unreadable),
                Opening::NoRow if may_grow => Err(Unknown::NotYet),
                opening => Ok(opening),
            }
        };
        let Some(verdicts) = evidence.verdicts().filter(|_| end.is_none()) else { return fetch().await };
        let station = self.name.split('/').next().unwrap_or_default();
        let kept = verdicts.opening(&Question::new("opening", &[station.as_bytes(), &file.to_le_bytes()]));
        kept.get_or_try_init(fetch).await.copied()
    }
}

fn may_be_alike(one: Opening, other: Opening) -> bool {
    match (one, other) {
        (Opening::Binary(one), Opening::Binary(other)) => {
            one.zip(other).is_none_or(|(one, other)| one == other)
        }
        (Opening::Row(one), Opening::Row(other)) => one == other,
        _ => false,
    }
}

async fn opening(file: &Layout, evidence: &impl Evidence) -> Option<Opening> {
    Some(match first_row(file, evidence).await? {
        Row::Text(row) if RowTime::of(&row) != RowTime::Date => Opening::Undated,
        Row::Text(row) => Opening::Row(blake3::hash(&row)),
        Row::Binary if file.stat.size < BEYOND_A_HEADER.end => Opening::Binary(None),
        Row::Binary => {
            Opening::Binary(Some(blake3::hash(&evidence.bytes_of(file, 0..BEYOND_A_HEADER.end).await?)))
        }
        Row::None => Opening::NoRow,
    })
}
