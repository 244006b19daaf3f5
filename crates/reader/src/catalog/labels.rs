//! What labels say that the catalog must not keep.
//!
//! A guess at an object's contents can be checked against its MD5, its checksum or its digest, and a removed laptop
//! keeps its catalog for good. So these are read from the label whenever they are needed. That takes its capsule's
//! seed, as reading the object would.

use blindmesh_seal::{Checksum, Label, ObjectId};
use futures_util::future::join_all;

use crate::fetch::object::{Located, Opened};
use crate::resolve::layout::Lookup;
use crate::{Reader, Stat};

/// What was given with an object that was saved through S3.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attributes {
    /// Of the plaintext.
    pub md5: Option<[u8; 16]>,
    /// The checksum that the client gave.
    pub checksum: Option<Checksum>,
    /// HTTP headers, such as the user's own metadata.
    pub headers: Vec<(String, String)>,
}

/// Stands for a growing file's first `end` bytes, whichever of its producer's disks saved them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Digest {
    pub end: u64,
    hash: u64,
}

impl Attributes {
    pub(crate) fn of(label: &Label) -> Option<Self> {
        let has_any = label.md5.is_some() || label.checksum.is_some() || !label.headers.is_empty();
        has_any.then(|| Self { md5: label.md5, checksum: label.checksum, headers: label.headers.clone() })
    }
}

impl Digest {
    /// Of a part with this label, and this many bytes.
    pub fn of(label: &Label, size: u64) -> Option<Self> {
        Some(Self { end: label.part?.offset.saturating_add(size), hash: label.digest? })
    }
}

impl Reader {
    /// `None` if the file has none, or if its label cannot be opened now, and so neither can its bytes.
    pub async fn attributes(&self, file: &Stat) -> Option<Attributes> {
        if !file.has_attributes {
            return None;
        }
        Attributes::of(&self.at(&file.name).open_label(file.id).await?.label)
    }

    /// The same for each of many files. Their seeds are fetched together.
    pub async fn attributes_of_each(&self, files: &[Stat]) -> Vec<Option<Attributes>> {
        join_all(files.iter().map(|file| self.attributes(file))).await
    }

    /// Whether an object's own bytes open as its lister's. Anyone can list another's ciphertext, but its header tells whose it is.
    pub async fn opens_as_listed(&self, id: ObjectId) -> bool {
        let opening = async {
            let located = self.parts.indexer.locate(id).await?;
            self.parts.opener.open(&located, self.demand()).await?.decryptor().await.map(drop)
        };
        opening.await.is_ok()
    }

    /// Tries once. Why it failed is not told, since every caller has a safe answer without the label.
    pub(crate) async fn open_label(&self, id: ObjectId) -> Option<Opened> {
        if self.view().is_some() {
            let places = self.query(move |snapshot, _| snapshot.places(&id)).await.ok()?;
            return self.open_object(&Located { id, time_ns: 0, places }).await.ok();
        }
        let located = self.parts.indexer.locate(id).await.ok()?;
        self.parts.opener.open_once(&located, self.demand()).await.ok()
    }
}
