//! The one rule by which a text selects a client, in every command and operation.

use crate::ClientId;

/// Why a text selects no client. The messages are part of ordered outcomes, so they cannot change.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmbiguousClient {
    #[error("several clients have the name {0}; write id:N")]
    SharedName(String),
    #[error(
        "{id} is both an identifier and the name of client {named}; write id:{id} or id:{named}"
    )]
    NumericName { id: ClientId, named: ClientId },
}

/// A text that names a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientReference<'a> {
    /// `id:N`, which is no valid name.
    Identifier(ClientId),
    /// An identifier, unless a client has it as its name. `007` is no such number.
    Number(ClientId),
    Name(&'a str),
    /// `id:` without an identifier.
    Malformed,
}

impl<'a> ClientReference<'a> {
    pub fn parse(text: &'a str) -> Self {
        match (text.strip_prefix("id:"), text.parse::<ClientId>()) {
            (Some(id), _) => id.parse().map_or(Self::Malformed, Self::Identifier),
            (None, Ok(id)) if id.to_string() == text => Self::Number(id),
            _ => Self::Name(text),
        }
    }
}

/// Returns the client that `text` selects, which may be an unregistered identifier. `named_clients` are
/// those whose name is `text`. A number never selects a client by its name, so no later registration makes
/// a text select another client.
pub fn resolve_client(
    text: &str,
    named_clients: impl IntoIterator<Item = ClientId>,
) -> Result<Option<ClientId>, AmbiguousClient> {
    let mut named_clients = named_clients.into_iter();
    match (ClientReference::parse(text), named_clients.next(), named_clients.next()) {
        (ClientReference::Identifier(id), ..) => Ok(Some(id)),
        (ClientReference::Malformed, ..) => Ok(None),
        (_, _, Some(_)) => Err(AmbiguousClient::SharedName(text.into())),
        (ClientReference::Number(id), Some(named), _) if named != id => {
            Err(AmbiguousClient::NumericName { id, named })
        }
        (ClientReference::Number(id), ..) => Ok(Some(id)),
        (ClientReference::Name(_), named, _) => Ok(named),
    }
}

#[test]
fn text_selects_one_client_or_is_refused() {
    let resolve = |text, named: &[u32]| {
        let result = resolve_client(text, named.iter().copied().map(ClientId));
        result.map(|client| client.map(|client| client.0)).map_err(|error| error.to_string())
    };
    for (text, named, expected) in [
        ("101", &[][..], Some(101)),
        ("101", &[101], Some(101)),
        ("id:101", &[300, 301], Some(101)),
        ("id:x", &[300], None),
        ("GSI", &[300], Some(300)),
        ("007", &[300], Some(300)),
        ("007", &[], None),
        ("+7", &[], None),
    ] {
        assert_eq!(resolve(text, named), Ok(expected), "{text} with the name of {named:?}");
    }
    assert!(resolve("101", &[300]).unwrap_err().ends_with("write id:101 or id:300"));
    for text in ["GSI", "101"] {
        assert!(resolve(text, &[101, 300]).unwrap_err().starts_with("several clients"));
    }
}
