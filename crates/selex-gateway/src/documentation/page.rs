//! Renders the OpenAPI document as one HTML page, without scripts or external resources.

use std::collections::BTreeMap;

use serde_json::Value;

use super::Example;

pub(super) fn render_page(document: &Value, examples: &BTreeMap<String, Example>) -> String {
    let [title, version, description] =
        ["title", "version", "description"].map(|key| render_text(&document["info"][key]));
    let mut page = format!(
        "<!doctype html><html lang=\"en\"><meta charset=\"utf-8\"><title>{title}</title>\
         <meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">\
         <link rel=\"icon\" href=\"data:,\"><style>{}</style><h1>{title} {version}</h1>\
         <p>{description}</p><p><a href=\"openapi.json\">openapi.json</a> also has the schemas of \
         the replies.</p><p>Each request below <code>/v1</code> needs the header <code>Authorization: Bearer TOKEN</code>. \
         The gateway prints the path of the file with that token when it starts.</p>",
        include_str!("page.css")
    );
    let mut paths = Vec::from_iter(iter_members(&document["paths"]));
    paths.sort_by_key(|(path, _)| !path.starts_with("/v1"));
    for (path, methods) in paths {
        page.extend(iter_members(methods).map(|(method, route)| render_route(method, path, route)));
    }
    let variants = iter_elements(&document["components"]["schemas"]["Operation"]["oneOf"]);
    let operations: BTreeMap<_, _> =
        variants.filter_map(|schema| Some((find_operation_name(schema)?, schema))).collect();
    let names = operations.keys().map(|name| escape_html(name));
    let links: String = names.map(|name| format!("<a href=\"#{name}\">{name}</a>")).collect();
    page += &format!("<h2>Operations</h2><nav>{links}</nav>");
    for (name, schema) in operations {
        page += &render_operation(name, schema, examples.get(name));
    }
    page
}

fn render_route(method: &str, path: &str, route: &Value) -> String {
    let parameters = iter_elements(&route["parameters"])
        .map(|parameter| ["name", "in", "description"].map(|key| render_text(&parameter[key])));
    let responses = iter_members(&route["responses"])
        .map(|(status, response)| [status.clone(), render_text(&response["description"])]);
    format!(
        "<h2>{} {path}</h2><p>{} {}</p>{}{}",
        method.to_uppercase(),
        render_text(&route["summary"]),
        render_text(&route["description"]),
        render_table(["Parameter", "In", "Meaning"], parameters),
        render_table(["Status", "Meaning"], responses),
    )
}

/// Returns the value of the variant's tag, or else its first field, as in an externally tagged enum.
fn find_operation_name(schema: &Value) -> Option<&str> {
    let mut fields = iter_members(&schema["properties"]).peekable();
    let first_name = fields.peek().map(|(name, _)| name.as_str());
    fields.find_map(|(_, field)| get_constant(field)).or(first_name).or(get_constant(schema))
}

fn get_constant(schema: &Value) -> Option<&str> {
    schema["enum"][0].as_str().filter(|_| schema["enum"][1].is_null())
}

fn render_operation(name: &str, schema: &Value, example: Option<&Example>) -> String {
    let fields = iter_members(&schema["properties"]);
    let rows = fields.filter(|(_, field)| get_constant(field).is_none()).map(|(name, field)| {
        let is_required = iter_elements(&schema["required"]).any(|required| required == name);
        // The schema of an optional field is one of null and its own.
        let field =
            iter_elements(&field["oneOf"]).find(|case| case["type"] != "null").unwrap_or(field);
        [
            escape_html(name),
            escape_html(&describe_type(field)),
            if is_required { "yes" } else { "no" }.into(),
            render_text(&field["description"]),
        ]
    });
    let example = example.map(|Example { request, reply }| {
        let [request, reply] = [request, reply].map(|value| escape_html(&format!("{value:#}")));
        format!("<pre>{request}</pre><details><summary>Reply</summary><pre>{reply}</pre></details>")
    });
    format!(
        "<h3 id=\"{name}\">{name}</h3><p>{}</p>{}{}",
        render_text(&schema["description"]),
        render_table(["Field", "Type", "Required", "Meaning"], rows),
        example.unwrap_or_default(),
        name = escape_html(name),
    )
}

fn describe_type(schema: &Value) -> String {
    let reference = schema["$ref"].as_str().and_then(|path| path.rsplit('/').next());
    match reference.or(schema["type"].as_str()).or(schema["type"][0].as_str()) {
        Some("array") => format!("array of {}", describe_type(&schema["items"])),
        name => name.unwrap_or("any").into(),
    }
}

/// The cells of `rows` are HTML. A table without rows is omitted.
fn render_table<const N: usize>(
    headings: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let rows: String = rows.map(|cells| format!("<tr><td>{}", cells.join("<td>"))).collect();
    if rows.is_empty() {
        return rows;
    }
    format!("<table><tr><th>{}{rows}</table>", headings.join("<th>"))
}

/// Renders a string with Markdown's code spans. Any other value is empty.
fn render_text(text: &Value) -> String {
    let text = escape_html(text.as_str().unwrap_or_default());
    let render_part = |(index, part): (usize, &str)| match index % 2 {
        0 => part.to_owned(),
        _ => format!("<code>{part}</code>"),
    };
    text.split('`').enumerate().map(render_part).collect()
}

fn escape_html(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('"', "&quot;")
}

fn iter_members(value: &Value) -> impl Iterator<Item = (&String, &Value)> {
    value.as_object().into_iter().flatten()
}

fn iter_elements(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}
