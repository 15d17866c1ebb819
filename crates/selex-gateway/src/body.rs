//! Reads a request's body, which must be whole and unencoded, within a timeout.

use axum::Json;
use axum::extract::rejection::JsonRejection;
use axum::extract::{FromRequest, Request};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use selex_types::timing::OPERATION_TIMEOUT;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::Api;
use crate::response::{ErrorBody, ErrorCode};

pub(crate) const KEY_HEADER: &str = "idempotency-key";
/// Some HTTP libraries put the character set in `Content-Encoding`. These leave the bytes as they are read.
const IDENTITY_CODINGS: &[&str] = &["identity", "utf-8", "utf8", "us-ascii"];

/// Refuses a request whose body is not simply the bytes that its caller means.
pub(crate) async fn check_body_headers(
    request: Request,
    next: Next,
) -> Result<Response, ErrorBody> {
    let headers = request.headers();
    if request.method().is_safe() {
        return Ok(next.run(request).await);
    }
    match find_body_error(headers) {
        Some(error) => Err(error.widen_to_key(headers.contains_key(KEY_HEADER))),
        None => Ok(next.run(request).await),
    }
}

fn find_body_error(headers: &HeaderMap) -> Option<ErrorBody> {
    if let Some(range) = headers.get(header::CONTENT_RANGE).or(headers.get(header::RANGE)) {
        let message = format!("the request has the range {range:?}; send the whole body");
        return Some(ErrorCode::Invalid.with_message(message));
    }
    // hyper decodes only `chunked`, and accepts any codings before it.
    let codings =
        [(header::CONTENT_ENCODING, IDENTITY_CODINGS), (header::TRANSFER_ENCODING, &["chunked"])];
    let encoded = codings.into_iter().find_map(|(name, accepted)| {
        let mut values = headers.get_all(&name).iter().filter(|value| !value.is_empty());
        let value = values.find(|value| {
            !accepted.iter().any(|it| value.as_bytes().eq_ignore_ascii_case(it.as_bytes()))
        })?;
        Some((name, value))
    });
    let form = headers.get(header::CONTENT_TYPE).filter(|_| has_media_type(headers, "multipart/"));
    let (name, value) = encoded.or(form.map(|value| (header::CONTENT_TYPE, value)))?;
    let message = format!("{name} is {value:?}; send the bytes themselves, without an encoding");
    Some(ErrorCode::UnsupportedMediaType.with_message(message))
}

/// Returns whether `Content-Type` starts with `prefix`, which is in lower case.
pub(crate) fn has_media_type(headers: &HeaderMap, prefix: &str) -> bool {
    (headers.get(header::CONTENT_TYPE))
        .is_some_and(|value| value.as_bytes().to_ascii_lowercase().starts_with(prefix.as_bytes()))
}

/// Extracts the body of `request`. The timeout covers all of it, so that single bytes cannot hold a connection.
pub(crate) async fn read_body<T: FromRequest<()>>(
    request: Request,
) -> Result<Result<T, T::Rejection>, ErrorBody> {
    tokio::time::timeout(OPERATION_TIMEOUT, T::from_request(request, &())).await.map_err(|_| {
        ErrorCode::BodyTimeout
            .with_message(format!("the request body was incomplete after {OPERATION_TIMEOUT:?}"))
    })
}

pub(crate) struct OperationBody<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for OperationBody<T> {
    type Rejection = ErrorBody;

    async fn from_request(request: Request, _: &S) -> Result<Self, ErrorBody> {
        let has_key = request.headers().contains_key(KEY_HEADER);
        let body = read_body(request).await.and_then(|body| body.map_err(convert_rejection));
        body.map(|Json(operation)| Self(operation)).map_err(|error| error.widen_to_key(has_key))
    }
}

impl OperationBody<Box<RawValue>> {
    pub fn parse_operation<A: Api>(self, has_key: bool) -> Result<A::Operation, ErrorBody> {
        self.parse_normalized::<A>().map_err(|error| {
            // Earlier releases did not normalize, so they may have applied this body with its key.
            let was_valid = has_key && serde_json::from_str::<A::Operation>(self.0.get()).is_ok();
            if was_valid { error.widen_to_earlier_release() } else { error }
        })
    }

    fn parse_normalized<A: Api>(&self) -> Result<A::Operation, ErrorBody> {
        let json = A::normalize_json(self.0.get())
            .map_err(|message| ErrorCode::Invalid.with_message(message))?;
        Ok(Json::from_bytes(json.as_bytes()).map_err(convert_rejection)?.0)
    }
}

fn convert_rejection(rejection: JsonRejection) -> ErrorBody {
    let code = match rejection.status() {
        StatusCode::PAYLOAD_TOO_LARGE => ErrorCode::TooLarge,
        StatusCode::UNSUPPORTED_MEDIA_TYPE => ErrorCode::UnsupportedMediaType,
        _ => ErrorCode::Invalid,
    };
    code.with_message(rejection.body_text())
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::routing::post;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::Server;

    #[tokio::test]
    async fn incomplete_body_gets_408_and_the_connection_closes() {
        // The clock is paused only once the headers are read, so that their timeout cannot expire.
        let handler = async |request: Request| {
            tokio::time::pause();
            OperationBody::<u8>::from_request(request, &()).await.map(drop)
        };
        let router = Router::new().route("/", post(handler));
        let server = Server::bind(([127, 0, 0, 1], 0).into(), router).await.unwrap();
        let mut socket = tokio::net::TcpStream::connect(server.local_address()).await.unwrap();
        let started_at = tokio::time::Instant::now();
        let request =
            "POST / HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n{";
        socket.write_all(request.as_bytes()).await.unwrap();
        tokio::spawn(server.serve_until(std::future::pending()));
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 408") && response.contains("body_timeout"));
        assert!(started_at.elapsed() >= OPERATION_TIMEOUT);
    }

    #[test]
    fn content_encoding_may_name_the_character_set_but_no_transformation() {
        for (value, is_accepted) in
            [("UTF-8", true), ("utf8", true), ("UTF-16", false), ("utf-8, gzip", false)]
        {
            let headers =
                HeaderMap::from_iter([(header::CONTENT_ENCODING, value.parse().unwrap())]);
            assert_eq!(find_body_error(&headers).is_none(), is_accepted, "{value}");
        }
    }
}
