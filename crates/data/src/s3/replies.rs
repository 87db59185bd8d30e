//! Which of S3's replies are faults that may pass. Every client of data, of weights and of an archive sends through this.
//!
//! object_store repeats a request by its status or its error of transport alone. So this reads each reply that is not an
//! object's contents before passing it on, and gives it the status or the error that it amounts to. It repeats nothing itself.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use quick_xml::events::Event;
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Method, StatusCode};

/// They may come with a status of 400, of 409 or even of 200.
const PASSING_CODES: [&str; 9] = [
    "IncompleteBody",
    "InternalError",
    "OperationAborted",
    "PriorRequestNotComplete",
    "RequestLimitExceeded",
    "RequestTimeout",
    "ServiceUnavailable",
    "SlowDown",
    "Throttling",
];

#[derive(Debug)]
pub(super) struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Judging(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Judging(HttpClient);

#[async_trait]
impl HttpService for Judging {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let has_query = request.uri().query().is_some_and(|query| !query.is_empty());
        let asks_for_a_document = has_query && [Method::GET, Method::POST].contains(request.method());
        let response = self.0.execute(request).await?;
        if response.status().is_success() && !asks_for_a_document {
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let body = body.bytes().await.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
        if head.status.is_success() && !head.headers.contains_key(CONTENT_LENGTH) && is_cut_short(&body) {
            return Err(HttpError::new_boxed(HttpErrorKind::Request, "the reply was cut short".into()));
        }
        if code_in(&String::from_utf8_lossy(&body)).is_some_and(|code| PASSING_CODES.contains(&code)) {
            head.status = StatusCode::SERVICE_UNAVAILABLE;
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// The code of the error that a reply has, or that a message quotes.
pub(super) fn code_in(text: &str) -> Option<&str> {
    Some(text.split_once("<Code>")?.1.split_once("</Code>")?.0)
}

/// Whether XML ends before its root does. Credentials may come as JSON.
fn is_cut_short(document: &[u8]) -> bool {
    let (mut reader, mut depth) = (quick_xml::Reader::from_reader(document), 0);
    loop {
        match reader.read_event() {
            Ok(Event::Start(_)) => depth += 1,
            Ok(Event::End(_)) if depth > 1 => depth -= 1,
            Ok(Event::End(_)) => return false,
            Ok(Event::Empty(_)) if depth == 0 => return false,
            Ok(Event::Eof) | Err(_) => return !document.trim_ascii_start().starts_with(b"{"),
            Ok(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::is_cut_short;

    #[test]
    fn a_document_is_whole_only_with_its_last_byte() {
        for whole in [&br#"<?xml version="1.0"?>  <A><B>c &amp; d</B><E/></A>"#[..], b"<A/>"] {
            assert!((0..whole.len()).all(|end| is_cut_short(&whole[..end])) && !is_cut_short(whole));
        }
    }
}
