//! Multipart uploads that nobody will complete. Listings do not show them, and their parts are paid for.
//!
//! Invariant: only uploads of a data set's files are aborted, directly under a prefix whose data set is complete.

use std::error::Error;
use std::path::Path;
use std::time::Duration;

use object_store::ClientOptions;
use object_store::aws::{AmazonS3, AmazonS3ConfigKey, AwsAuthorizer};
use object_store::client::{HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector};
use object_store::multipart::MultipartStore;
use object_store::path::Path as Key;
use object_store::signer::Signer;
use serde::Deserialize;

use super::{Bucket, s3_settings};
use crate::{DataError, TOKENIZER_FILE};

/// The answer to ListMultipartUploads.
#[derive(Deserialize)]
struct Listing {
    #[serde(default, rename = "Upload")]
    uploads: Vec<Unfinished>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Unfinished {
    key: String,
    upload_id: String,
}

/// Aborts what earlier writers of the data set at `url` have left, on any machine.
pub(super) fn abort_uploads(url: &Path) -> Result<(), DataError> {
    let (bucket, prefix) = Bucket::at(url, Bucket::FIRST_CONTACT_TIMEOUT)?;
    let region = s3_settings(url)?.0.get_config_value(&AmazonS3ConfigKey::Region);
    let listing = bucket.request(&prefix, async move |store, prefix| {
        let listing = list(&store, region.as_deref().unwrap_or("us-east-1"), &prefix).await;
        listing.map_err(|source| object_store::Error::Generic { store: "S3", source })
    });
    for Unfinished { key, upload_id } in bucket.wait(&prefix, listing)?.uploads {
        let Ok(key) = Key::parse(key) else { continue };
        let is_of_a_data_set = matches!(key.extension(), Some("tokens" | "index" | "sums"))
            || key.filename() == Some(TOKENIZER_FILE);
        if is_of_a_data_set && key.prefix_match(&prefix).is_some_and(|rest| rest.count() == 1) {
            let abort =
                bucket.request(&key, async move |store, key| store.abort_multipart(&key, &upload_id).await);
            bucket.wait(&key, abort)?;
        }
    }
    Ok(())
}

/// The first thousand. object_store has no such request, but lends its address, its signature and its client.
async fn list(store: &AmazonS3, region: &str, prefix: &Key) -> Result<Listing, Box<dyn Error + Send + Sync>> {
    let mut url = store.signed_url(reqwest::Method::GET, &Key::default(), Duration::from_secs(1)).await?;
    let folder = format!("{prefix}/");
    url.query_pairs_mut()
        .clear()
        .append_pair("uploads", "")
        .append_pair("prefix", folder.trim_start_matches('/'));
    let mut request = HttpRequest::new(HttpRequestBody::empty());
    *request.uri_mut() = url.as_str().parse()?;
    let credential = store.credentials().get_credential().await?;
    AwsAuthorizer::new(&credential, "s3", region).try_authorize(&mut request, None)?;
    let client =
        ReqwestConnector::default().connect(&ClientOptions::new().with_allow_http(url.scheme() == "http"))?;
    let response = client.execute(request).await?;
    if !response.status().is_success() {
        return Err(format!("ListMultipartUploads got {}", response.status()).into());
    }
    Ok(quick_xml::de::from_reader(&response.into_body().bytes().await?[..])?)
}
