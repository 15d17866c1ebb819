//! A service's report: one page of a listing, and one read for each of its entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use selex_client::{CallContext, CallError, Rejection};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::gateway::parse_timeout;
use crate::response::{ErrorBody, ErrorCode, JsonResponse};
use crate::socket::Caller;
use crate::{Api, Gateway};

/// A `GET` route that combines reads of the service, since one request names only a few objects.
pub struct Report<Operation, Reply> {
    /// Such as `/v1/deficits`.
    pub path: &'static str,
    /// One sentence, for the OpenAPI document.
    pub summary: &'static str,
    /// The name and the description of each query parameter.
    pub parameters: &'static [(&'static str, &'static str)],
    /// Returns the read that lists one page, given the values of those parameters.
    pub create_listing: fn(&BTreeMap<String, String>) -> Result<Operation, String>,
    /// Returns one read per entry of that page, and the cursor of the next page.
    pub expand_listing: fn(Reply) -> (Vec<Operation>, Option<u32>),
    /// Returns whether the report has the reply to one of those reads.
    pub is_reported: fn(&Reply) -> bool,
}

#[derive(Serialize)]
struct ReportPage<Operation, Reply> {
    replies: Vec<Reply>,
    failures: Vec<FailedRead<Operation>>,
    next_cursor: Option<u32>,
}

#[derive(Serialize)]
struct FailedRead<Operation> {
    request: Operation,
    error: ErrorBody,
}

impl<Operation, Reply> Report<Operation, Reply> {
    /// Returns the route's entry in the OpenAPI document.
    pub(crate) fn describe_route(&self) -> Value {
        let refer_to = |name| json!({"$ref": format!("#/components/schemas/{name}")});
        let describe_response = |description, schema| json!({"description": description, "content": {"application/json": {"schema": schema}}});
        let parameters = self.parameters.iter().map(|(name, description)| {
            json!({"name": name, "in": "query", "description": description, "schema": {"type": "string"}})
        });
        let failure = json!({"request": refer_to("Operation"), "error": refer_to("Error")});
        let page = json!({
            "type": "object",
            "required": ["replies", "failures", "next_cursor"],
            "properties": {
                "replies": {"type": "array", "items": refer_to("Reply")},
                "failures": {"type": "array", "items": {"type": "object", "properties": failure}},
                "next_cursor": {"type": ["integer", "null"]},
            },
        });
        let page_description = "One page, which may be empty. `failures` has the reads that the service \
            rejected. Continue until `next_cursor` is null.";
        json!({"get": {
            "operationId": "get_report",
            "summary": self.summary,
            "parameters": Vec::from_iter(parameters),
            "responses": {
                "200": describe_response(page_description, page),
                "default": describe_response("As for `/v1/call`. Repeat the page.", refer_to("Error")),
            },
        }})
    }
}

pub(crate) async fn get_report<A: Api>(
    State(gateway): State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    parameters: Result<Query<BTreeMap<String, String>>, QueryRejection>,
) -> Result<JsonResponse, ErrorBody> {
    let report = A::REPORT.expect("only a service with a report has the route");
    let Query(parameters) =
        parameters.map_err(|error| ErrorCode::Invalid.with_message(error.body_text()))?;
    let known = Vec::from_iter(report.parameters.iter().map(|(name, _)| *name));
    if let Some(name) = parameters.keys().find(|name| !known.contains(&name.as_str())) {
        let message = format!("the query has the parameter {name:?}; expected one of {known:?}");
        return Err(ErrorCode::Invalid.with_message(message));
    }
    let listing = (report.create_listing)(&parameters)
        .map_err(|cause| ErrorCode::Invalid.with_message(cause))?;
    let context = gateway.create_context(&caller, parse_timeout(&headers)?);
    let page = caller.run_until_disconnected(build_page::<A>(&gateway, report, listing, context));
    page.await.ok_or_else(ErrorBody::for_disconnect)?
}

async fn build_page<A: Api>(
    gateway: &Arc<Gateway>,
    report: Report<A::Operation, A::Reply>,
    listing: A::Operation,
    context: CallContext,
) -> Result<JsonResponse, ErrorBody> {
    let _listing_permit = gateway.acquire_permit(1)?;
    let reply = gateway.send_read(A::encode_operation(&listing), context.clone()).await;
    let reply = reply.map_err(|error| ErrorBody::from_call_error::<A>(&listing, error))?;
    let (reads, next_cursor) = (report.expand_listing)(decode_reply::<A>(&listing, &reply.reply)?);
    let _permit = gateway.acquire_permit(reads.len() as u32)?;
    let context = context.mark_ready();
    // Each read is a task, so that all threads sign. Dropping the set cancels them.
    let mut tasks = JoinSet::new();
    for (index, read) in reads.iter().enumerate() {
        let (gateway, payload, context) =
            (gateway.clone(), A::encode_operation(read), context.clone());
        tasks.spawn(async move { (index, gateway.send_read(payload, context).await) });
    }
    let mut results = tasks.join_all().await;
    results.sort_unstable_by_key(|&(index, _)| index);
    let mut page = ReportPage { replies: Vec::new(), failures: Vec::new(), next_cursor };
    for (request, (_, result)) in reads.into_iter().zip(results) {
        match result {
            Ok(accepted) => {
                let reply = decode_reply::<A>(&request, &accepted.reply)?;
                page.replies.extend(Some(reply).filter(report.is_reported));
            }
            Err(error @ CallError::Rejected(Rejection::Failed { .. })) => {
                let error = ErrorBody::from_call_error::<A>(&request, error);
                page.failures.push(FailedRead { request, error });
            }
            Err(error) => return Err(ErrorBody::from_call_error::<A>(&request, error)),
        }
    }
    Ok(JsonResponse::new(StatusCode::OK, &page))
}

fn decode_reply<A: Api>(operation: &A::Operation, reply: &[u8]) -> Result<A::Reply, ErrorBody> {
    A::decode_reply(&A::encode_operation(operation), reply)
        .map_err(|cause| ErrorCode::Internal.with_message(cause))
}
