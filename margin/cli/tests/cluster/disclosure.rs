//! What a key receives has nothing of a portfolio that it may not read now.

use std::collections::BTreeSet;

use selex_operations::{Archive, OperationError};
use selex_types::{ResultProof, Sequence};
use serde_json::{Value, json};

use crate::common::Workspace;
use crate::common::gateway::Gateway;

const BOOK_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/futures");
const OTHER_PORTFOLIOS: [&str; 4] =
    ["GSI-HOUSE-01", "GSI-CLIENT-OMNI", "NTC-HOUSE-01", "NTC-CLIENT-OMNI"];
const TRADE: &str = "clear_trade GSI-HOUSE-01 NTC-HOUSE-01 --trade-id T --instrument ESH7 --quantity 1 --price 6012.25";

/// Returns the request of each operation in the gateway's examples, without MRX's portfolios.
fn list_requests() -> Vec<Value> {
    let text = include_str!("../../src/examples.json")
        .replace("MRX-", "GSI-")
        .replace("CLIENT-07", "CLIENT-OMNI");
    let examples: serde_json::Map<String, Value> = serde_json::from_str(&text).unwrap();
    examples.into_iter().map(|(_, mut example)| example["request"].take()).collect()
}

fn fetch_proof(gateway: &Gateway, sequence: &Value) -> (u16, Vec<u8>) {
    gateway.send_bytes("GET", &format!("/v1/proofs/{sequence}"), "application/json", b"")
}

/// Adds the amounts in the `margin` objects of `reply`.
fn collect_amounts(reply: &Value, amounts: &mut BTreeSet<String>) {
    let margins =
        reply.as_object().into_iter().flatten().filter(|(name, _)| name.ends_with("margin"));
    let values = margins.flat_map(|(_, margin)| margin.as_object()).flat_map(|it| it.values());
    amounts.extend(values.filter_map(Value::as_str).filter(|it| it.len() > 7).map(String::from));
}

#[test]
fn firm_receives_no_value_or_digest_of_another_firms_portfolio() {
    let workspace = Workspace::with_cluster(&format!("--replicas 4 --import {BOOK_PATH}"));
    let _cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    workspace.run_command("client update MRX --roles firm,trade_source");
    let [firm, house] =
        ["MRX", "clearing-house-0"].map(|it| Gateway::start(&workspace, it, "--timeout 60"));
    let position = firm.get_page("/v1/changes").1.parse::<Value>().unwrap()["next_position"].take();
    let (mut amounts, mut responses) = (BTreeSet::new(), Vec::new());

    // The house clears a trade between the firm and another, and its reply is stored beside the firm's portfolio.
    let trade = json!({
        "operation": "clear_trade", "buyer": "MRX-HOUSE-01", "seller": "NTC-HOUSE-01", "trade_id": "T-0",
        "instrument": "ESH7", "quantity": 3, "price": "6012.25", "allow_deficit": true,
    });
    let (_, mut cleared) = house.post_operation(&trade, &[("Idempotency-Key", "T-0")]);
    assert_eq!(cleared["status"], "applied");
    let own_margin = cleared["buyer_margin"].take();
    collect_amounts(&cleared, &mut amounts);
    assert_eq!(fetch_proof(&firm, &cleared["sequence"]).0, 403);
    responses.push(firm.post_operation(&trade, &[("Idempotency-Key", "T-0")]).1);
    for portfolio in OTHER_PORTFOLIOS {
        collect_amounts(
            &workspace.call_operation(&format!("get_margin {portfolio}")),
            &mut amounts,
        );
    }

    // Each operation names only other firms' portfolios, or one of those and the firm's own.
    let requests = list_requests();
    let with_own = requests.iter().map(|it| it.to_string().replace("GSI-HOUSE-01", "MRX-HOUSE-01"));
    let requests = BTreeSet::from_iter(requests.iter().map(Value::to_string).chain(with_own));
    for (index, request) in requests.iter().enumerate() {
        let key = format!("key-{index}");
        let (status, first) = firm.post_operation(request, &[("Idempotency-Key", &key)]);
        let names_other = OTHER_PORTFOLIOS.iter().any(|portfolio| request.contains(portfolio));
        assert!(status != 200 || !names_other, "{request} gave {first}");
        if !first["message"].as_str().is_some_and(|message| message.contains(" role")) {
            responses.push(firm.post_operation(request, &[("Idempotency-Key", &key)]).1);
            responses.push(firm.post_operation(request, &[]).1);
        }
        responses.push(first);
    }
    let mut received = Vec::from_iter(responses.iter().map(|it| it.to_string().into_bytes()));
    let sequences = BTreeSet::from_iter(responses.iter().filter_map(|it| it["sequence"].as_u64()));
    let config = workspace.get_directory().load_cluster().unwrap();
    for &sequence in &sequences {
        let (status, proof) = fetch_proof(&firm, &sequence.into());
        assert_eq!(status, 200, "request {sequence}");
        let record =
            ResultProof::verify_file(&proof, config.id, &config.membership).unwrap().record;
        assert!(record.outcome.size_classes.0.is_empty() && record.full_node.is_none());
        received.extend([
            firm.send_bytes("POST", "/v1/verify-proof", "application/octet-stream", &proof).1,
            proof,
        ]);
    }
    let changes = format!("/v1/changes?from_position={}", position.as_str().unwrap());
    let changes = firm.get_page(&changes).1;
    assert!(changes.contains(own_margin["equity"].as_str().unwrap()) && !changes.contains("NTC"));
    let pages = ["/v1/deficits", "/v1/deficits?owner=NTC", "/v1/wrong-results", "/metrics"];
    let commands = ["status --json", "portfolios --as MRX", "deficits --as MRX --json"];
    let texts = pages.map(|path| firm.get_page(path).1).into_iter().chain([changes]);
    let texts = texts.chain(commands.map(|command| workspace.run_command(command)));
    received.extend(texts.map(String::into_bytes));

    let last = Sequence(*sequences.last().unwrap());
    workspace.run_command(&format!("archive --output archive --until-sequence {last}"));
    let mut secrets =
        BTreeSet::from_iter(amounts.iter().map(|it| format!("\"{it}\"").into_bytes()));
    let archive = Archive::open(&workspace.get_path("archive"), Some(&config)).unwrap();
    let result = archive.read_records(Sequence(0), last, |_, record| {
        let digests = record.outcome.write_digests.iter();
        secrets.extend(
            digests.flat_map(|digest| [digest.0.to_vec(), digest.to_string().into_bytes()]),
        );
        secrets.extend(record.salt.map(Vec::from));
        Ok::<_, OperationError>(())
    });
    result.unwrap();
    assert!(
        amounts.len() > 12 && sequences.len() > 60,
        "{amounts:?}, {} requests",
        sequences.len()
    );
    let received = received.concat();
    for length in BTreeSet::from_iter(secrets.iter().map(Vec::len)) {
        let disclosed = received.windows(length).find(|&bytes| secrets.contains(bytes));
        assert_eq!(disclosed.map(String::from_utf8_lossy), None);
    }
}

#[test]
fn repeats_and_proofs_follow_the_roles_that_the_key_has_now() {
    let workspace = Workspace::with_cluster(&format!("--replicas 4 --import {BOOK_PATH}"));
    let _cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    workspace.run_command("backup --output backup");
    workspace.run_command("client update GSI --roles firm,clearing_house,prices");
    workspace.run_command("client add-key GSI --new-key-file prices.key --roles prices");
    workspace.run_command("client add-key GSI --new-key-file desk.key --roles firm");
    workspace.run_command("client add-key GSI --new-key-file reader.key --read-only");
    let calls = [
        format!("{TRADE} --idempotency-key trade"),
        "get_margin NTC-HOUSE-01 --idempotency-key read".into(),
        "get_margin GSI-HOUSE-01 --idempotency-key own".into(),
    ];
    let replies =
        calls.each_ref().map(|call| workspace.call_operation(&format!("--as GSI {call}")));
    let assert_access = |caller: &str, readable: [bool; 3], provable: bool| {
        for ((call, reply), is_readable) in calls.iter().zip(&replies).zip(readable) {
            match is_readable {
                true => assert_eq!(workspace.call_operation(&format!("{caller} {call}")), *reply),
                false => workspace.assert_error(&format!("call {caller} {call}"), "may have used"),
            }
            let fetch = format!("proof fetch {} {caller} --output proof", reply["sequence"]);
            match provable {
                true => drop(workspace.run_command(&fetch)),
                false => workspace.assert_error(&fetch, "present roles"),
            }
        }
    };
    assert_access("--key-file prices.key", [false; 3], false);
    assert_access("--key-file desk.key", [false, false, true], false);

    // Neither a forbidden nor an allowed call of a limited key occupies the key of the house's withdrawal.
    let withdrawal = "adjust_collateral NTC-HOUSE-01 --amount -1.00 --idempotency-key withdrawal";
    workspace.assert_error(&format!("call --key-file desk.key {withdrawal}"), "may not access");
    let update = "--key-file prices.key update_prices ESH7=6012.50 --idempotency-key withdrawal";
    let updated = workspace.call_operation(update);
    assert_eq!(workspace.call_operation(&format!("--as GSI {withdrawal}"))["status"], "applied");
    assert_eq!(workspace.call_operation(update), updated);

    assert_access("--as GSI", [true; 3], true);
    workspace.run_command("client update GSI --roles firm,reduce_only");
    let sequence = workspace.call_operation("--as GSI get_margin GSI-HOUSE-01")["sequence"].take();
    workspace.run_command("client update GSI --roles firm");
    workspace.run_command(&format!("proof fetch {sequence} --key-file reader.key --output proof"));
    assert_access("--as GSI", [false, false, true], false);
    workspace.run_command("client update GSI --roles firm,clearing_house,prices,suspended");
    assert_access("--as GSI", [false; 3], false);
    let last = workspace.call_operation("get_market")["sequence"].take();
    workspace.run_command(&format!("archive --output archive --until-sequence {last}"));
    workspace.run_command("audit --archive archive --backup backup --source-cluster cluster");
}
