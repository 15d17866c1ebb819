//! The OpenAPI document, and a page that shows it. They depend only on the program, and a browser
//! cannot send a token, so they need none.

mod page;

use std::collections::BTreeMap;

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::response::Html;
use axum::routing::get;
use bytes::Bytes;
use serde_json::{Value, json};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{OpenApi, PartialSchema, ToSchema};

use crate::{Api, StartError, batch, changes, datasets, gateway, monitoring, proofs};

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Example {
    request: Value,
    reply: Value,
}

pub(crate) fn create_documentation_routes<A: Api>() -> Result<Router, StartError> {
    let examples: BTreeMap<String, Example> =
        serde_json::from_str(A::EXAMPLES).map_err(StartError::InvalidExamples)?;
    let mut document = json!(build_document::<A>());
    if let Some(report) = A::REPORT {
        document["paths"][report.path] = report.describe_route();
    }
    for (path, operation, summary) in [
        ("/", "get_page", "Shows this document as a page. It needs no token."),
        ("/openapi.json", "get_document", "Returns this document. It needs no token."),
    ] {
        let responses = json!({"200": {"description": "The document."}});
        document["paths"][path] = json!({"get": {"operationId": operation, "summary": summary, "security": [{}], "responses": responses}});
    }
    let call = &mut document["paths"]["/v1/call"]["post"];
    for (name, Example { request, reply }) in &examples {
        let add_example = |body: &mut Value, value| {
            body["content"]["application/json"]["examples"][name] = json!({ "value": value });
        };
        add_example(&mut call["requestBody"], request);
        add_example(&mut call["responses"]["200"], reply);
    }
    // Anyone may request them, so a response must cost no more than its transfer.
    let page = Html(Bytes::from(page::render_page(&document, &examples)));
    let document = ([(CONTENT_TYPE, "application/json")], Bytes::from(document.to_string()));
    Ok(Router::new().route("/", get(page)).route("/openapi.json", get(document)))
}

#[derive(OpenApi)]
#[openapi(
    paths(
        gateway::call_operation,
        batch::call_batch,
        changes::get_changes,
        datasets::list_datasets,
        datasets::upload_dataset,
        datasets::remove_dataset,
        proofs::fetch_proof,
        proofs::verify_proof,
        proofs::list_wrong_results,
        monitoring::get_liveness,
        monitoring::get_readiness,
        monitoring::get_metrics,
    ),
    security(("token" = []))
)]
struct Document;

fn build_document<A: Api>() -> utoipa::openapi::OpenApi {
    let mut document = Document::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.info = utoipa::openapi::Info::new(&format!("{} gateway", A::NAME)[..], A::VERSION);
    document.info.description = Some(A::DESCRIPTION.into());
    let mut schemas =
        vec![("Operation".into(), A::Operation::schema()), ("Reply".into(), A::Reply::schema())];
    A::Operation::schemas(&mut schemas);
    A::Reply::schemas(&mut schemas);
    let components = document.components.get_or_insert_default();
    components.schemas.extend(schemas);
    components.add_security_scheme("token", scheme);
    document
}
