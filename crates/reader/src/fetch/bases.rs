//! Finding and opening all that a delta rests on.

use futures_util::future::try_join_all;

use crate::catalog::{Bases, Support};
use crate::fetch::object::{Located, Opened};
use crate::resolve::layout::Lookup;
use crate::{Error, Reader, Result};

/// As far as the catalog has them. This is the one way from an opened object to its bases.
pub(crate) async fn listed_bases(object: &Opened, catalog: &impl Lookup) -> Result<Bases> {
    let Some(delta) = object.label.delta else { return Ok(Bases::default()) };
    let producer = object.producer;
    catalog.query(move |snapshot, _| snapshot.bases(producer, Some(delta.base))).await
}

/// The same, but it fails if the catalog lacks any.
pub(crate) async fn bases_of(object: &Opened, catalog: &impl Lookup) -> Result<Bases> {
    let bases = listed_bases(object, catalog).await?;
    bases.missing().map_or(Ok(bases), |base| Err(Error::NoBase { delta: object.id, base: base.id }))
}

impl Reader {
    /// The nearest first. They are opened together, so a long chain takes no more round trips than a short one.
    pub(crate) async fn open_bases(&self, object: &Opened) -> Result<Vec<Opened>> {
        let bases = bases_of(object, self).await?;
        try_join_all(Vec::from_iter(bases.iter().map(|base| self.open_base(base)))).await
    }

    /// A thief can list its id again under another key, and only its bytes tell which key is the true one.
    async fn open_base(&self, base: &Support) -> Result<Opened> {
        let mut places = &base.places[..];
        loop {
            let located = Located { places: places.to_vec(), ..base.located() };
            let opened = self.open_object(&located).await?;
            places = &places[1..];
            if places.is_empty() || !matches!(opened.decryptor().await, Err(Error::Garbage(_))) {
                return Ok(opened);
            }
        }
    }
}
