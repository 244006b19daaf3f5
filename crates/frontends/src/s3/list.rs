//! `ListObjectsV2`, and the older `ListObjects` in terms of it.

use blindmesh_node::{Attributes, Browse, Page, Stat, Warn};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::*;
use s3s::{S3Response, S3Result, s3_error};

use super::bucket::{Answer, Bucket};
use super::doubt::Warnings;
use super::error::to_s3;
use super::read::{modified, signed, tag};

const MAX_KEYS: i32 = 1000;

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// How names are written in a listing. XML cannot carry every one as it is.
#[derive(Clone, Copy)]
struct Encoding {
    is_url: bool,
}

impl Encoding {
    fn new(asked: Option<&EncodingType>) -> Self {
        Self { is_url: asked.is_some_and(|asked| asked.as_str() == EncodingType::URL) }
    }

    fn apply(self, name: String) -> String {
        if self.is_url { utf8_percent_encode(&name, ESCAPED).to_string() } else { name }
    }
}

impl Bucket {
    pub(super) async fn list(&self, input: ListObjectsV2Input) -> Answer<ListObjectsV2Output> {
        let encoding = Encoding::new(input.encoding_type.as_ref());
        let after =
            input.continuation_token.as_deref().map(from_token).transpose()?.or(input.start_after.clone());
        let (prefix, max_keys) =
            (input.prefix.unwrap_or_default(), input.max_keys.unwrap_or(MAX_KEYS).min(MAX_KEYS));
        let limit =
            max_keys.try_into().or(Err(s3_error!(InvalidArgument, "max-keys cannot be negative.")))?;
        let request = Browse { prefix: prefix.clone(), delimiter: input.delimiter.clone(), after, limit };
        let mut warnings = Warnings::default();
        let Page { files, folders, next } = self.browse(request, &mut warnings).await.map_err(to_s3)?;
        let files: Vec<_> = files.into_iter().filter_map(|entry| entry.answer.tell(&mut warnings)).collect();
        let attributes = self.node.reader().map_err(to_s3)?.attributes_of_each(&files).await;
        let (next, folder) =
            (next.filter(|_| limit > 0), |name| CommonPrefix { prefix: Some(encoding.apply(name)) });
        let output = ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: Some(encoding.apply(prefix)),
            delimiter: input.delimiter.map(|delimiter| encoding.apply(delimiter)),
            start_after: input.start_after.map(|after| encoding.apply(after)),
            continuation_token: input.continuation_token,
            encoding_type: input.encoding_type,
            max_keys: Some(max_keys),
            key_count: Some((files.len() + folders.len()) as i32),
            is_truncated: Some(next.is_some()),
            next_continuation_token: next.map(hex::encode),
            contents: Some(
                files
                    .into_iter()
                    .zip(attributes)
                    .map(|(file, more)| describe(file, more, encoding))
                    .collect(),
            ),
            common_prefixes: Some(folders.into_iter().map(folder).collect()),
            request_charged: None,
        };
        warnings.reply(Ok(output))
    }

    /// Later pages are checked like the first, since a client may keep a token for as long as it likes.
    async fn browse(&self, request: Browse, warnings: &mut Warnings) -> blindmesh_node::Result<Page> {
        let reader = self.node.reader()?;
        warnings.warn_of(&reader.accept(reader.check(&request.prefix).await?)?.for_listing());
        Ok(reader.browse(request).await?.tell(warnings))
    }

    pub(super) async fn list_v1(&self, input: ListObjectsInput) -> Answer<ListObjectsOutput> {
        let ListObjectsInput { bucket, prefix, delimiter, marker, max_keys, encoding_type, .. } = input;
        let (encoding, start_after) = (Encoding::new(encoding_type.as_ref()), marker);
        let input = ListObjectsV2Input {
            bucket,
            prefix,
            delimiter,
            start_after,
            max_keys,
            encoding_type,
            ..Default::default()
        };
        let S3Response { output: page, headers, .. } = self.list(input).await?;
        let next = page.next_continuation_token.as_deref().map(from_token).transpose()?;
        let output = ListObjectsOutput {
            name: page.name,
            prefix: page.prefix,
            delimiter: page.delimiter,
            marker: Some(page.start_after.unwrap_or_default()),
            encoding_type: page.encoding_type,
            max_keys: page.max_keys,
            is_truncated: page.is_truncated,
            next_marker: next.map(|next| encoding.apply(next)),
            contents: page.contents,
            common_prefixes: page.common_prefixes,
            request_charged: None,
        };
        Ok(S3Response::with_headers(output, headers))
    }
}

/// A token is the last name of the page before, in hex.
pub(super) fn from_token(token: &str) -> S3Result<String> {
    let name = hex::decode(token).ok().and_then(|bytes| String::from_utf8(bytes).ok());
    name.ok_or(s3_error!(InvalidArgument, "The continuation token is not one of ours."))
}

fn describe(file: Stat, attributes: Option<Attributes>, encoding: Encoding) -> Object {
    Object {
        size: Some(signed(file.size)),
        e_tag: Some(tag(&file, attributes)),
        last_modified: Some(modified(&file)),
        storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
        key: Some(encoding.apply(file.name)),
        ..Default::default()
    }
}
