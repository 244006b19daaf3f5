//! `ListMultipartUploads` and `ListParts`. They know only this process's uploads.

use std::collections::BTreeMap;

use s3s::S3Result;
use s3s::dto::*;

use super::Uploads;
use crate::s3::checksum::{copy_checksums, fields};
use crate::s3::details::md5_tag;
use crate::s3::list::{Encoding, page_size};
use crate::s3::read::{signed, signed_count};

impl Uploads {
    pub fn list(&self, input: ListMultipartUploadsInput) -> S3Result<ListMultipartUploadsOutput> {
        let (encoding, limit) = (Encoding::new(input.encoding_type.as_ref()), page_size(input.max_uploads)?);
        let prefix = input.prefix.as_deref().unwrap_or_default();
        let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
        // A folder is an entry with no upload's id.
        let mut entries = BTreeMap::new();
        for (id, upload) in self.open.lock().iter() {
            let Some(rest) = upload.key.strip_prefix(prefix) else { continue };
            let entry = match delimiter.and_then(|it| Some(rest.find(it)? + it.len())) {
                Some(end) => (format!("{prefix}{}", &rest[..end]), None),
                None => (upload.key.clone(), Some(id.clone())),
            };
            entries.insert(entry, upload.begun);
        }
        let marker = input.key_marker.as_deref().unwrap_or_default();
        let id_marker = input.upload_id_marker.as_ref().filter(|id| !id.is_empty());
        entries.retain(|(key, id), _| {
            key.as_str() > marker || key == marker && id_marker.is_some() && id.as_ref() > id_marker
        });

        let mut output = ListMultipartUploadsOutput {
            is_truncated: Some(entries.len() > limit && limit > 0),
            max_uploads: Some(signed_count(limit)),
            ..Default::default()
        };
        for ((key, id), begun) in entries.into_iter().take(limit) {
            let key = Some(encoding.apply(key));
            (output.next_key_marker, output.next_upload_id_marker) = (key.clone(), id.clone());
            if id.is_none() {
                output.common_prefixes.get_or_insert_default().push(CommonPrefix { prefix: key });
                continue;
            }
            output.uploads.get_or_insert_default().push(MultipartUpload {
                key,
                upload_id: id,
                initiated: Some(begun.into()),
                storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
                ..Default::default()
            });
        }
        let encode = |text: Option<String>| text.map(|text| encoding.apply(text));
        Ok(ListMultipartUploadsOutput {
            bucket: Some(input.bucket),
            prefix: encode(input.prefix),
            delimiter: encode(input.delimiter),
            key_marker: encode(input.key_marker),
            upload_id_marker: input.upload_id_marker,
            encoding_type: input.encoding_type,
            ..output
        })
    }

    pub fn list_parts(&self, input: ListPartsInput) -> S3Result<ListPartsOutput> {
        let (after, limit) = (input.part_number_marker.unwrap_or(0), page_size(input.max_parts)?);
        let all = self.with(&input.upload_id, &input.key, |upload| upload.parts.clone())?;
        let mut rest = all.iter().filter(|&(&number, _)| number > after);
        let mut parts = Vec::new();
        for (&number, part) in rest.by_ref().take(limit) {
            let mut described = Part {
                part_number: Some(number),
                size: Some(signed(part.len)),
                e_tag: Some(md5_tag(part.sums.md5)),
                last_modified: Some(part.added.into()),
                ..Default::default()
            };
            copy_checksums!(fields(part.sums.checksum.as_ref()) => described);
            parts.push(described);
        }
        Ok(ListPartsOutput {
            is_truncated: Some(rest.next().is_some() && limit > 0),
            next_part_number_marker: parts.last().and_then(|part| part.part_number),
            part_number_marker: Some(after),
            max_parts: Some(signed_count(limit)),
            parts: Some(parts),
            storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
            bucket: Some(input.bucket),
            key: Some(input.key),
            upload_id: Some(input.upload_id),
            ..Default::default()
        })
    }
}
