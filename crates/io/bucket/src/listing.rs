//! Lists a stretch of a folder's names.

use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;

use crate::Bucket;

impl Bucket {
    /// The names that sort between two others, in order and with their lengths. S3 lists in order, so no later page is asked
    /// for. Some other stores do not, and are listed to the end.
    pub(crate) async fn names_between(
        &self,
        folder: &Path,
        after: &str,
        before: &str,
    ) -> object_store::Result<Vec<(String, u64)>> {
        let (prefix, offset) =
            (format!("{folder}/"), (!after.is_empty()).then(|| folder.clone().join(after).to_string()));
        let (mut files, mut page_token, mut is_sorted) = (Vec::<(String, u64)>::new(), None, true);
        loop {
            let options = PaginatedListOptions { offset: offset.clone(), page_token, ..Default::default() };
            let page = self.client.list_paginated(Some(&prefix), options).await?;
            let last_of_earlier = files.len().saturating_sub(1);
            files.extend(
                page.result
                    .objects
                    .iter()
                    .map(|it| (it.location.filename().unwrap_or_default().to_owned(), it.size)),
            );
            is_sorted &= files[last_of_earlier..].is_sorted();
            let is_past = is_sorted && files.last().is_some_and(|(name, _)| **name >= *before);
            page_token = page.page_token.filter(|token| !token.is_empty() && !is_past);
            if page_token.is_none() {
                files.retain(|(name, _)| *after < **name && **name < *before);
                files.sort_unstable();
                return Ok(files);
            }
        }
    }
}
