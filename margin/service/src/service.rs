//! The implementation of [`Service`].

use std::sync::Arc;

use selex_service::{
    Caller, ClientId, Context, FindClient, LogicVersion, ObjectView, Plan, ReadableObjects,
    Revision, Service,
};

use crate::authorization::{
    check_reply_access, check_roles, check_suspension, check_watch_roles, is_clearing_house,
};
use crate::changes::{describe_changes, describe_lost_outcome, describe_shared_change};
use crate::execution::{execute_operation, predict_operation};
use crate::legacy::{self, is_legacy_payload};
use crate::owner::{convert_owner, resolve_owner};
use crate::plan::create_plan;
use crate::revision::MarginRevision;
use crate::{
    MAX_LOGIC_VERSION, MarginError, Name, Operation, RESTRICTION_ROLES, RISK_ARRAYS_DATASET, Reply,
    RiskArrays, Settings,
};

/// The [`selex_service::ServiceFactory`] of the margin service. `settings` are encoded [`Settings`].
pub fn create_service(settings: &[u8]) -> Result<Arc<dyn Service>, String> {
    let service = Settings::decode(settings).and_then(MarginService::new);
    Ok(Arc::new(service.map_err(|error| error.to_string())?))
}

#[derive(Clone, Debug)]
pub struct MarginService {
    settings: Settings,
}

impl MarginService {
    pub fn new(settings: Settings) -> Result<Self, MarginError> {
        settings.validate().map(|()| Self { settings })
    }
}

/// Refuses a payload of release 0.1, which is only ever executed under that release's rules.
fn decode_authorized(
    caller: Caller,
    payload: &[u8],
    revision: Revision,
) -> Result<Operation, MarginError> {
    if is_legacy_payload(payload) {
        return Err(MarginError::UnsupportedVersion { format: "payload", actual: 1, supported: 2 });
    }
    let operation = Operation::decode_for_revision(payload, revision)?;
    check_roles(caller, &operation, revision).map(|()| operation)
}

impl Service for MarginService {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        self.plan_for_revision(payload, Revision::CURRENT)
    }

    fn plan_for_revision(&self, payload: &[u8], revision: Revision) -> Result<Plan, String> {
        if is_legacy_payload(payload) {
            return legacy::create_plan(&self.settings, payload);
        }
        let operation =
            Operation::decode_for_revision(payload, revision).map_err(|error| error.to_string())?;
        operation.validate().map_err(|error| error.to_string())?;
        if let Operation::OpenPortfolio { owner: Some(owner), .. } = &operation
            && !revision.has_named_owners()
            && (matches!(owner, Name::Text(_)) || convert_owner(owner).is_err())
        {
            return Err(MarginError::UnknownOwner(owner.clone()).to_string());
        }
        Ok(create_plan(&operation, &self.settings, payload, revision))
    }

    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        if context.logic_version == LogicVersion::UNVERSIONED {
            return legacy::execute_request(&self.settings, context, payload, objects);
        }
        let reply =
            decode_authorized(context.caller, payload, context.revision).and_then(|operation| {
                execute_operation(&self.settings, context, payload, &operation, objects)
            });
        reply.map(Reply::encode).map_err(|error| error.to_string())
    }

    fn predict_writes(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> bool {
        context.logic_version != LogicVersion::UNVERSIONED
            && decode_authorized(context.caller, payload, context.revision)
                .is_ok_and(|operation| predict_operation(context, &operation, objects))
    }

    fn check_dataset(&self, name: &str, bytes: &[u8]) -> Result<(), String> {
        if name != RISK_ARRAYS_DATASET {
            return Ok(());
        }
        let result = RiskArrays::new(bytes).and_then(|arrays| {
            arrays.check_index()?;
            self.settings.currency.map_or(Ok(()), |code| arrays.check_currency(Some(code)))
        });
        result.map_err(|error| error.to_string())
    }

    fn authorize(&self, caller: Caller, payload: &[u8]) -> Result<(), String> {
        let result = decode_authorized(caller, payload, Revision::CURRENT);
        result.map(|_| ()).map_err(|error| error.to_string())
    }

    fn authorize_creation(
        &self,
        caller: Caller,
        payload: &[u8],
        revision: Revision,
    ) -> Result<(), String> {
        let result =
            decode_authorized(caller, payload, revision).and_then(|operation| match operation {
                Operation::OpenPortfolio { portfolio, .. } => {
                    portfolio.check_creation("portfolio", revision)
                }
                _ => Ok(()),
            });
        result.map_err(|error| error.to_string())
    }

    fn resolve_clients(
        &self,
        caller: Caller,
        payload: &[u8],
        find_client: FindClient,
    ) -> Result<Option<Vec<u8>>, String> {
        // `authorize_creation` and `execute` refuse a payload of release 0.1.
        let operation = Operation::decode(payload).ok().filter(|_| !is_legacy_payload(payload));
        let Some(mut operation) = operation else { return Ok(None) };
        let owner = match &mut operation {
            // An empty listing of its own portfolios could pass for one of the whole book.
            Operation::ListPortfolios { owner: None, .. } if is_clearing_house(caller) => {
                return Err(MarginError::MissingOwner.to_string());
            }
            Operation::OpenPortfolio { owner, .. } | Operation::ListPortfolios { owner, .. } => {
                owner
            }
            _ => return Ok(None),
        };
        let client =
            owner.as_ref().map_or(Ok(caller.client), |it| resolve_owner(caller, it, find_client));
        *owner = Some(Name::Number(client.map_err(|error| error.to_string())?.0.into()));
        Ok(Some(operation.encode().into()))
    }

    fn is_access_denial(&self, caller: Caller, error: &str) -> bool {
        let is_denied_release = |create_error: fn(Name) -> MarginError| {
            let example = create_error(Name::Number(0)).to_string();
            let (prefix, suffix) = example.split_once('0').expect("it names the order");
            error.starts_with(prefix) && error.ends_with(suffix)
        };
        error.starts_with(&format!("client {} may not access portfolio ", caller.client))
            || is_denied_release(MarginError::ReservedByClearingHouse)
            || is_denied_release(MarginError::UnknownReservationOrigin)
    }

    fn authorize_result(
        &self,
        caller: Caller,
        payload: &[u8],
        reply: Option<&[u8]>,
    ) -> Result<(), String> {
        let result = match reply {
            None => check_suspension(caller),
            // A reply of release 0.1 names no owners.
            Some(_) if is_legacy_payload(payload) && !is_clearing_house(caller) => {
                Err(MarginError::MissingRole { client: caller.client, role: "clearing_house" })
            }
            Some(reply) => Operation::decode(payload).and_then(|operation| {
                check_reply_access(caller, &operation, &Reply::decode_for_payload(payload, reply)?)
            }),
        };
        result.map_err(|error| error.to_string())
    }

    fn get_restriction_roles(&self) -> u32 {
        RESTRICTION_ROLES
    }

    fn get_readable_objects(&self, caller: Caller) -> ReadableObjects {
        if is_clearing_house(caller) { ReadableObjects::All } else { ReadableObjects::Own }
    }

    fn canonicalize_for_revision(
        &self,
        client: ClientId,
        payload: &[u8],
        revision: Revision,
    ) -> Option<Vec<u8>> {
        Some(Operation::decode(payload).ok()?.canonicalize(client, revision).encode().into())
    }

    fn has_ambiguous_earlier_form(&self, payload: &[u8]) -> bool {
        Operation::decode(payload).is_ok_and(|operation| operation.has_ambiguous_portfolios())
    }

    fn list_notations(&self, client: ClientId, payload: &[u8]) -> Vec<Vec<u8>> {
        let notations = Operation::decode(payload)
            .into_iter()
            .flat_map(|operation| operation.list_notations(client));
        notations.map(|operation| operation.encode().into()).collect()
    }

    fn authorize_watch(&self, caller: Caller) -> Result<(), String> {
        check_watch_roles(caller).map_err(|error| error.to_string())
    }

    fn name_shared_update(&self, _payload: &[u8], reply: &[u8]) -> Option<&'static str> {
        let body = crate::Reply::decode(reply).ok()?.body;
        let is_applied =
            matches!(body, crate::ReplyBody::UpdatePrices { status: crate::Status::Applied, .. });
        is_applied.then_some("prices")
    }

    fn list_shared_update_names(&self) -> &'static [&'static str] {
        &["prices"]
    }

    fn describe_changes(&self, payload: &[u8], reply: &[u8]) -> Vec<(ClientId, String)> {
        self.describe_changes_for_revision(payload, reply, Revision::CURRENT)
    }

    fn describe_changes_for_revision(
        &self,
        payload: &[u8],
        reply: &[u8],
        revision: Revision,
    ) -> Vec<(ClientId, String)> {
        match (Operation::decode(payload), Reply::decode_for_payload(payload, reply)) {
            (Ok(operation), Ok(reply)) => describe_changes(&operation, &reply, revision),
            _ => Vec::new(),
        }
    }

    fn describe_shared_change(
        &self,
        payload: &[u8],
        reply: &[u8],
        revision: Revision,
    ) -> Option<String> {
        let reply = Reply::decode_for_payload(payload, reply).ok()?;
        describe_shared_change(&Operation::decode(payload).ok()?, &reply, revision)
    }

    fn describe_lost_outcome(&self) -> String {
        describe_lost_outcome()
    }

    fn get_max_logic_version(&self) -> LogicVersion {
        LogicVersion(MAX_LOGIC_VERSION)
    }
}
