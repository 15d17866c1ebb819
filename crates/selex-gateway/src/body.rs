//! Reads the operation in a request's body, within a timeout.

use axum::Json;
use axum::extract::rejection::JsonRejection;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use selex_types::timing::OPERATION_TIMEOUT;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::Api;
use crate::response::{ErrorBody, ErrorCode};

pub(crate) const KEY_HEADER: &str = "idempotency-key";

pub(crate) struct OperationBody<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for OperationBody<T> {
    type Rejection = ErrorBody;

    async fn from_request(request: Request, state: &S) -> Result<Self, ErrorBody> {
        let has_key = request.headers().contains_key(KEY_HEADER);
        // The timeout covers the whole body, so that single bytes cannot hold a connection.
        match tokio::time::timeout(OPERATION_TIMEOUT, Json::from_request(request, state)).await {
            Ok(Ok(Json(operation))) => Ok(Self(operation)),
            Ok(Err(rejection)) => Err(convert_rejection(rejection).widen_to_key(has_key)),
            Err(_) => Err(ErrorCode::BodyTimeout
                .with_message(format!(
                    "the request body was incomplete after {OPERATION_TIMEOUT:?}"
                ))
                .widen_to_key(has_key)),
        }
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
}
