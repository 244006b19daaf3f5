//! `ListObjectVersions`.

use blindmesh_node::{Browse, Doubts, ObjectId, Page, ReadError, Reader, Target, Version, Warn};
use s3s::dto::*;
use s3s::{S3Response, S3Result, s3_error};

use super::bucket::{Answer, Bucket};
use super::details::Details;
use super::doubt::Warnings;
use super::error::to_s3;
use super::key::{key_of, key_of_prefix};
use super::list::{DOUBTFUL_TAG, Encoding, browse_request, owner_of, page_size};
use super::read::{modified, signed, signed_count};

/// A read of the version with this id is a read by name.
const BY_NAME: &str = "null";

/// One entry of the listing.
enum Entry {
    /// Stands for the latest version of a name whose read would be refused.
    Doubtful(String),
    Version(Version),
    Folder(String),
}

impl Bucket {
    pub(super) async fn list_versions(
        &self,
        input: ListObjectVersionsInput,
        warnings: &mut Warnings,
    ) -> Answer<ListObjectVersionsOutput> {
        let (encoding, limit) = (Encoding::new(input.encoding_type.as_ref()), page_size(input.max_keys)?);
        let (prefix, own) = (input.prefix.unwrap_or_default(), self.station());
        let request = Browse {
            with_former_names: true,
            ..browse_request(&prefix, input.delimiter.as_deref(), input.key_marker.as_deref(), limit + 1)
        };
        let after_version = input.version_id_marker.as_deref().filter(|id| !id.is_empty());
        let (reader, known) = self.expect_whole(&request, warnings).await?;
        let mut entries = self.entries((&reader, &known), request, &prefix, after_version, warnings).await?;
        let is_truncated = entries.len() > limit && limit > 0;
        entries.truncate(limit);
        let (next_key, next_version) = match entries.last().filter(|_| is_truncated) {
            Some(Entry::Version(Version { stat, .. })) => {
                (Some(key_of(&stat.name, &own)), Some(stat.id.to_string()))
            }
            Some(Entry::Doubtful(name)) => (Some(key_of(name, &own)), Some(BY_NAME.to_owned())),
            Some(Entry::Folder(name)) => (Some(key_of_prefix(name, &own)), None),
            None => (None, None),
        };
        let (mut versions, mut doubtful, mut folders) = (Vec::new(), Vec::new(), Vec::new());
        for entry in entries {
            match entry {
                Entry::Version(version) => versions.push(version),
                Entry::Doubtful(name) => doubtful.push((versions.len() + doubtful.len(), name)),
                Entry::Folder(name) => {
                    folders.push(CommonPrefix { prefix: Some(encoding.apply(key_of_prefix(&name, &own))) })
                }
            }
        }
        let mut versions = self.describe(&reader, versions, encoding).await?;
        for (place, name) in doubtful {
            versions.insert(place, doubtful_version(&name, encoding.apply(key_of(&name, &own))));
        }
        let encode = |text: Option<String>| text.map(|text| encoding.apply(text));
        Ok(S3Response::new(ListObjectVersionsOutput {
            versions: Some(versions),
            common_prefixes: Some(folders),
            is_truncated: Some(is_truncated),
            next_key_marker: encode(next_key),
            next_version_id_marker: next_version,
            name: Some(input.bucket),
            prefix: encode(Some(prefix)),
            delimiter: encode(input.delimiter),
            key_marker: encode(input.key_marker.or(Some(String::new()))),
            version_id_marker: input.version_id_marker.or(Some(String::new())),
            encoding_type: input.encoding_type,
            max_keys: Some(signed_count(limit)),
            ..Default::default()
        }))
    }

    /// At least as many entries as the request's limit, if there are so many.
    async fn entries(
        &self,
        (reader, known): (&Reader, &Doubts),
        mut request: Browse,
        prefix: &str,
        after_version: Option<&str>,
        warnings: &mut Warnings,
    ) -> S3Result<Vec<Entry>> {
        let mut entries = Vec::new();
        if let Some(id) = after_version {
            let unknown = || s3_error!(InvalidArgument, "The markers name no version.");
            let name = request.after.as_deref().ok_or_else(unknown)?;
            let marked = if id == BY_NAME {
                None
            } else {
                Some(marked_by(reader, name, id).await?.ok_or_else(unknown)?)
            };
            entries =
                versions_of(reader, name, marked, request.limit + 1, Doubts::default(), warnings).await?;
            entries.retain(|it| !matches!(it, Entry::Doubtful(_)));
        }
        loop {
            let Page { files, folders, next, seam } =
                self.browse(reader, request.clone(), prefix, known, warnings).await?;
            let files = files.into_iter().map(|file| (file.name, Some(file.answer)));
            let mut names = Vec::from_iter(files.chain(folders.into_iter().map(|name| (name, None))));
            let own = self.station();
            names.sort_by_cached_key(|(name, file)| {
                if file.is_some() { key_of(name, &own) } else { key_of_prefix(name, &own) }
            });
            for (name, file) in names {
                if entries.len() >= request.limit {
                    return Ok(entries);
                } else if let Some(file) = file {
                    let mut doubts = Doubts::default();
                    file.tell(&mut doubts);
                    entries.extend(versions_of(reader, &name, None, request.limit, doubts, warnings).await?);
                } else {
                    entries.push(Entry::Folder(name));
                }
            }
            if next.is_none() {
                return Ok(entries);
            }
            (request.after, request.seam) = (next, seam);
        }
    }

    async fn describe(
        &self,
        reader: &Reader,
        versions: Vec<Version>,
        encoding: Encoding,
    ) -> S3Result<Vec<ObjectVersion>> {
        let (files, own) =
            (Vec::from_iter(versions.iter().map(|version| version.stat.clone())), self.station());
        let attributes = reader.attributes_of_each(&files).await;
        let describe = |(Version { stat, latest, .. }, attributes)| ObjectVersion {
            version_id: Some(stat.id.to_string()),
            is_latest: Some(latest),
            size: Some(signed(stat.size)),
            e_tag: Some(Details::of(&stat, attributes).tag(&stat)),
            last_modified: Some(modified(&stat)),
            storage_class: Some(ObjectVersionStorageClass::from_static(ObjectVersionStorageClass::STANDARD)),
            owner: Some(owner_of(&stat.name)),
            key: Some(encoding.apply(key_of(&stat.name, &own))),
            ..Default::default()
        };
        Ok(versions.into_iter().zip(attributes).map(describe).collect())
    }
}

/// A client that reads the latest of each name would otherwise leave this one out.
fn doubtful_version(name: &str, key: String) -> ObjectVersion {
    ObjectVersion {
        version_id: Some(BY_NAME.to_owned()),
        is_latest: Some(true),
        size: Some(1),
        e_tag: Some(ETag::Strong(DOUBTFUL_TAG.into())),
        last_modified: Some(std::time::UNIX_EPOCH.into()),
        storage_class: Some(ObjectVersionStorageClass::from_static(ObjectVersionStorageClass::STANDARD)),
        owner: Some(owner_of(name)),
        key: Some(key),
        ..Default::default()
    }
}

/// Newest first, after any that is marked, and at least `limit` if there are so many.
///
/// If a read by name would be refused, none is marked as the latest: a read by its id would not be.
async fn versions_of(
    reader: &Reader,
    name: &str,
    mut after: Option<Marked>,
    limit: usize,
    mut doubts: Doubts,
    warnings: &mut Warnings,
) -> S3Result<Vec<Entry>> {
    let (mut pages, mut entries) =
        (reader.versions(name).await.map_err(to_s3)?.tell(&mut doubts), Vec::new());
    warnings.warn_of(&doubts);
    entries.extend(warnings.refuses_any(&doubts).then(|| Entry::Doubtful(name.to_owned())));
    while entries.len() < limit
        && let Some(mut versions) = pages.next_page().await.map_err(to_s3)?
    {
        if let Some(marked) = after {
            let Some(place) = versions.iter().position(|version| marked.is(version)) else { continue };
            (versions, after) = (versions.split_off(place + 1), None);
        }
        if warnings.refuses_any(&doubts) {
            versions.iter_mut().for_each(|version| version.latest = false);
        }
        entries.extend(shown(versions, warnings));
    }
    if after.is_some() {
        return Err(s3_error!(
            ServiceUnavailable,
            "The version that the markers name has just changed: ask again."
        ));
    }
    Ok(entries)
}

/// Which of a name's versions a marker stands for. A file that has grown since has a new id, and the marker is a part of it.
async fn marked_by(reader: &Reader, name: &str, id: &str) -> S3Result<Option<Marked>> {
    let Ok(id) = id.parse() else { return Ok(None) };
    if Marked::Version(id).is_listed(reader, name).await? {
        return Ok(Some(Marked::Version(id)));
    }
    let file = match reader.open(&Target::Version(name.to_owned(), id)).await {
        Err(ReadError::NotFound { .. }) => return Ok(None),
        opened => opened.map_err(to_s3)?.despite_doubts().stat().file,
    };
    let Some(marked) = file.map(Marked::File) else { return Ok(None) };
    Ok(marked.is_listed(reader, name).await?.then_some(marked))
}

/// The last version of the page before.
#[derive(Clone, Copy)]
enum Marked {
    Version(ObjectId),
    File(ObjectId),
}

impl Marked {
    fn is(self, version: &Version) -> bool {
        match self {
            Self::Version(id) => version.stat.id == id,
            Self::File(file) => version.stat.file == Some(file),
        }
    }

    async fn is_listed(self, reader: &Reader, name: &str) -> S3Result<bool> {
        let mut pages = reader.versions(name).await.map_err(to_s3)?.despite_doubts();
        while let Some(versions) = pages.next_page().await.map_err(to_s3)? {
            if versions.iter().any(|version| self.is(version)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// S3 has no way to mark a version as suspect or retracted, so those are left out.
fn shown(versions: Vec<Version>, warnings: &mut Warnings) -> Vec<Entry> {
    let (hidden, shown): (Vec<_>, Vec<_>) = versions.into_iter().partition(|it| it.suspect || it.retracted);
    if !hidden.is_empty() {
        warnings.note_hidden();
    }
    shown.into_iter().map(Entry::Version).collect()
}
