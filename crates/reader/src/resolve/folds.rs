//! The alarm for a name whose earlier files are folded, for those who cannot be warned or are to end the warning.

use blindmesh_seal::{name_before_earlier, stem_of};

use crate::content::comparing::Allowance;
use crate::resolve::layout::Lookup;
use crate::resolve::naming::Files;
use crate::resolve::{Which, resolve};
use crate::{Answer, Doubt, Flaw, Fold, Reader, Result, Stat, Want};

impl Files<'_> {
    /// What stands for the folded files of a name, if this is its [`earlier_name`](blindmesh_seal::earlier_name). It has
    /// no bytes to read. Its size is 1, since no client asks for an empty file.
    pub(crate) fn stand_in_for_folded(self, earlier: &str) -> Result<Option<Answer<Stat>>> {
        let Some(name) = name_before_earlier(earlier) else { return Ok(None) };
        let Some(fold) = self.fold_under(&name, None)? else { return Ok(None) };
        if resolve(earlier, Which::Latest, self.snapshot, self.visibility)?.found().is_some() {
            return Ok(None);
        }
        let value = Stat {
            name: earlier.to_owned(),
            id: fold.id,
            size: 1,
            fingerprint: Default::default(),
            time_ns: 0,
            media_type: None,
            has_attributes: false,
            file: None,
            is_put_when_old: false,
        };
        Ok(Some(Answer { value, doubts: Doubt::Flaw(earlier.to_owned(), Flaw::Folded(fold)).into() }))
    }
}

impl Reader {
    /// What a listing [`with_earlier_names`](crate::Browse::with_earlier_names) has under this name, unless that is a file.
    pub async fn stand_in_for_folded(&self, earlier: &str) -> Result<Option<Answer<Stat>>> {
        let Some(name) = name_before_earlier(earlier) else { return Ok(None) };
        let stem = stem_of(&name).to_owned();
        let (reader, _) = self.check_for(&name, &[Want::Listing { prefix: stem, since_ns: None }]).await?;
        let (reader, earlier) = (reader.at(&name), earlier.to_owned());
        let found = reader
            .query(move |snapshot, visibility| Files { snapshot, visibility }.stand_in_for_folded(&earlier));
        let Some(found) = found.await? else { return Ok(None) };
        let is_harmless =
            Fold { name, id: found.value.id }.hides_no_row(&Allowance::of_a_listing(), &reader).await;
        Ok(Some(found).filter(|_| !is_harmless))
    }

    /// The names with this prefix that have folded files, whether or not they are settled.
    pub async fn folds(&self, prefix: &str) -> Result<Vec<Fold>> {
        let mut folds = Vec::new();
        for within in self.by_catalog(prefix, "") {
            let reader = self.at(&within);
            let found = reader.query(move |snapshot, visibility| {
                let names = snapshot.names_with_folds(&within)?;
                let folds = names.iter().map(|name| Files { snapshot, visibility }.first_fold(name));
                folds.filter_map(Result::transpose).collect::<Result<Vec<_>>>()
            });
            folds.extend(found.await?);
        }
        Ok(folds)
    }
}
