//! A page of a listing, put together by keys, for where those sort or are cut into folders otherwise than their names.

use std::collections::BTreeMap;

use blindmesh_node::{Browse, Entry, Page, StationName};

use super::key::{key_of, key_of_prefix, name_of, name_of_prefix};

/// Is given every name under a prefix, and keeps only as many as it needs.
pub(super) struct KeyedPage<'a> {
    prefix: &'a str,
    delimiter: Option<&'a str>,
    after: Option<String>,
    limit: usize,
    own: &'a StationName,
    /// By key. A folder has no entry.
    first: BTreeMap<String, Option<Entry>>,
    has_more: bool,
}

impl<'a> KeyedPage<'a> {
    /// `prefix` is that of the keys.
    pub fn new(request: &'a Browse, prefix: &'a str, own: &'a StationName) -> Self {
        let (delimiter, after) =
            (request.delimiter.as_deref(), request.after.as_ref().map(|name| key_of(name, own)));
        Self { prefix, delimiter, after, limit: request.limit, own, first: BTreeMap::new(), has_more: false }
    }

    pub fn add(&mut self, page: Page) {
        for folder in page.folders {
            self.add_key(key_of_prefix(&folder, self.own), None);
        }
        for file in page.files {
            self.add_key(key_of(&file.name, self.own), Some(file));
        }
    }

    fn add_key(&mut self, mut key: String, mut file: Option<Entry>) {
        let Some(rest) = key.strip_prefix(self.prefix) else { return };
        // A name that is hidden makes no folder, and stays to be told of.
        let is_shown = file.as_ref().is_none_or(|file| file.answer.clone().despite_doubts().is_some());
        if let Some(end) = self.delimiter.and_then(|it| Some(rest.find(it)? + it.len())).filter(|_| is_shown)
        {
            key.truncate(self.prefix.len() + end);
            file = None;
        }
        if self.after.as_ref().is_none_or(|after| key > *after) {
            self.first.insert(key, file);
        }
        if self.first.len() > self.limit {
            self.first.pop_last();
            self.has_more = true;
        }
    }

    pub fn into_page(self) -> Page {
        let next = self.first.keys().next_back().filter(|_| self.has_more).map(|key| name_of(key));
        let mut page = Page { next, ..Page::default() };
        for (key, file) in self.first {
            match file {
                Some(file) => page.files.push(file),
                None => page.folders.push(name_of_prefix(&key)),
            }
        }
        page
    }
}
