//! The clients that a payload names.

use selex_types::{AccessMode, Caller, ClientId, Failure, Plan, Revision};

use crate::{Service, call_service};

/// Returns the registered client that a text names: `id:N`, an identifier or a name. The error says
/// that there is none, or that the text is ambiguous.
pub type FindClient<'a> = &'a dyn Fn(&str) -> Result<ClientId, String>;

/// Calls [`Service::resolve_clients`] if it applies to a request of `revision` with `plan`.
pub fn resolve_clients(
    service: &dyn Service,
    caller: Caller,
    payload: &[u8],
    plan: &Plan,
    revision: Revision,
    find_client: FindClient,
) -> Result<Option<Vec<u8>>, Failure> {
    if !revision.checks_owners() || plan.accesses.iter().all(|it| it.mode != AccessMode::Create) {
        return Ok(None);
    }
    call_service(|| service.resolve_clients(caller, payload, find_client)).map_err(Failure::Service)
}
