//! The owner that an operation names. The order replaces it with a registered client's identifier.

use selex_service::{Caller, ClientId, FindClient};
use selex_types::ClientReference;

use crate::authorization::{check_suspension, is_clearing_house};
use crate::{MarginError, Name};

/// Returns the identifier that an executed request has in place of `owner`.
pub(crate) fn resolve_owner(
    caller: Caller,
    owner: &Name,
    find_client: FindClient,
) -> Result<ClientId, MarginError> {
    match find_client(&owner.to_string()) {
        Ok(client) => Ok(client),
        Err(cause) if is_clearing_house(caller) => Err(MarginError::UnresolvedOwner(cause)),
        // A firm can only mean itself.
        Err(_) if convert_owner(owner) == Ok(caller.client) => Ok(caller.client),
        // It gets the same error as for another registered client, and so learns no client's name.
        Err(_) => check_suspension(caller)
            .and(Err(MarginError::MissingRole { client: caller.client, role: "clearing_house" })),
    }
}

/// Returns the client of an `owner` that is a number or `id:N`.
pub(crate) fn convert_owner(owner: &Name) -> Result<ClientId, MarginError> {
    let client = match owner {
        &Name::Number(number) => number.try_into().ok().map(ClientId),
        Name::Text(text) => match ClientReference::parse(text) {
            ClientReference::Identifier(id) => Some(id),
            _ => None,
        },
    };
    client.ok_or_else(|| MarginError::UnknownOwner(owner.clone()))
}
