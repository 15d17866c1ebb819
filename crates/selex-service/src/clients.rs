//! The clients that a payload names.

use selex_types::{Access, AccessMode, Caller, ClientId, Failure, Plan, Revision};

use crate::{Service, call_service, plan_request_for_revision};

/// Returns the registered client that a text names: `id:N`, an identifier or a name. The error says
/// that there is none, or that the text is ambiguous.
pub type FindClient<'a> = &'a dyn Fn(&str) -> Result<ClientId, String>;

/// Calls [`Service::resolve_clients`] if it applies to a request of `revision` with `plan`. Returns the
/// payload to execute instead, and `plan` with the owner indexes that this payload names.
pub fn resolve_clients(
    service: &dyn Service,
    caller: Caller,
    payload: &[u8],
    plan: &Plan,
    revision: Revision,
    find_client: FindClient,
) -> Result<Option<(Vec<u8>, Plan)>, Failure> {
    let names_owner = |it: &Access| it.mode == AccessMode::Create || it.object.is_owner_index();
    if !revision.checks_owners() || !plan.accesses.iter().any(names_owner) {
        return Ok(None);
    }
    let resolved = call_service(|| service.resolve_clients(caller, payload, find_client));
    let Some(payload) = resolved.map_err(Failure::Service)? else { return Ok(None) };
    let resolved_plan =
        plan_request_for_revision(service, &payload, revision).map_err(Failure::Service)?;
    let mut plan = plan.clone();
    plan.accesses.retain(|access| !access.object.is_owner_index());
    for (index, access) in resolved_plan.accesses.into_iter().enumerate() {
        if access.object.is_owner_index() {
            plan.accesses.insert(index.min(plan.accesses.len()), access);
        }
    }
    Ok(Some((payload, plan)))
}
