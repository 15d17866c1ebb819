//! Decides who may use a server.
//!
//! A web page that runs on the same machine can reach a loopback port. A cross-site request names
//! the page in `Origin`. After DNS rebinding the page is same-origin, but `Host` has its name.

use std::net::IpAddr;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use selex_types::Digest;

use crate::response::{ErrorBody, ErrorCode};

/// A bearer token. Only its digest is compared, so the time of a comparison reveals nothing usable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Token(Digest);

impl Token {
    /// Returns the token that callers send as the text `token`.
    pub fn from_text(token: &str) -> Self {
        Self(Digest::of_bytes(token.as_bytes()))
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Access {
    /// Programs on this machine, and no web page. It suits only public data.
    Local,
    Bearer(Token),
}

impl Access {
    fn check_headers(self, headers: &HeaderMap) -> Result<(), ErrorBody> {
        let get_text = |name| headers.get(name).and_then(|value| value.to_str().ok());
        match self {
            Self::Bearer(token) => match get_text(header::AUTHORIZATION).and_then(parse_bearer) {
                Some(presented) if presented == token => Ok(()),
                _ => Err(ErrorCode::Unauthenticated.with_message(
                    "send `Authorization: Bearer TOKEN` with the text of the gateway's token file",
                )),
            },
            Self::Local if headers.contains_key(header::ORIGIN) => {
                Err(ErrorCode::Forbidden.with_message("requests from web pages are not accepted"))
            }
            Self::Local if get_text(header::HOST).is_some_and(is_loopback_host) => Ok(()),
            Self::Local => Err(ErrorCode::Forbidden
                .with_message("the Host header must be `localhost` or a loopback address")),
        }
    }
}

pub(crate) async fn check_access(
    State(access): State<Access>,
    request: Request,
    next: Next,
) -> Response {
    match access.check_headers(request.headers()) {
        Ok(()) => next.run(request).await,
        Err(error) => error.into_response(),
    }
}

fn parse_bearer(authorization: &str) -> Option<Token> {
    let (scheme, token) = authorization.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| Token::from_text(token.trim()))
}

fn is_loopback_host(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_hosts_pass() {
        for host in ["localhost", "LOCALHOST:80", "127.0.0.1:8080", "[::1]:8080"] {
            assert!(is_loopback_host(host), "{host}");
        }
        for host in
            ["", "example.invalid", "localhost.example.invalid", "127.0.0.1.example.invalid"]
        {
            assert!(!is_loopback_host(host), "{host}");
        }
    }
}
