//! A call has one effect however it is repeated, and none after its caller has gone.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use selex_client::{Client, ClientOptions};
use selex_margin::{Operation, get_clearing_house_client};
use selex_replica::LocalCluster;
use selex_service::{Plan, Revision, add_key_tables};
use selex_types::{IdempotencyKey, ReplicaId, RequestOptions, Sequence};
use serde_json::{Value, json};

use crate::backup::{complete_archive, start_archiver};
use crate::common::gateway::Gateway;
use crate::common::{TIMEOUT, Workspace, wait_until};

const HOUSE: &str = "clearing-house-0";
const DEPOSIT: &str = "adjust_collateral 50 --amount 7";
const KEY: [(&str, &str); 1] = [("Idempotency-Key", "deposit-17")];

fn create_deposit(amount: i64) -> Value {
    json!({"operation": "adjust_collateral", "portfolio": 50, "amount": amount})
}

fn get_collateral(workspace: &Workspace) -> i64 {
    workspace.call_operation("get_margin 50")["margin"]["collateral"].as_i64().unwrap()
}

fn get_exit_status(workspace: &Workspace, arguments: &str) -> i32 {
    let mut command = workspace.create_command(&format!("call {arguments}"));
    command.output().unwrap().status.code().unwrap()
}

/// Runs `action` while two of four replicas are paused.
fn run_without_quorum<T>(cluster: &LocalCluster, action: impl FnOnce() -> T) -> T {
    (0..2).for_each(|replica| cluster.pause(ReplicaId(replica)).unwrap());
    (0..2).for_each(|replica| cluster.wait_until_paused(ReplicaId(replica)).unwrap());
    let result = action();
    (0..2).for_each(|replica| cluster.resume(ReplicaId(replica)).unwrap());
    result
}

#[test]
fn key_has_one_effect_through_two_gateways_the_command_line_and_a_restore() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    let collateral = get_collateral(&workspace);
    let gateways = [(); 2].map(|()| Gateway::start(&workspace, HOUSE, "--timeout 60"));
    let [first, second] = std::thread::scope(|scope| {
        let post = |gateway| {
            scope.spawn(move || Gateway::post_operation(gateway, &create_deposit(7), &KEY))
        };
        gateways.each_ref().map(post).map(|thread| thread.join().unwrap())
    });
    assert_eq!((first.0, &first), (200, &second));
    assert_eq!(
        workspace.call_operation(&format!("{DEPOSIT} --idempotency-key deposit-17")),
        first.1
    );
    assert_eq!(gateways[1].post_operation(&create_deposit(8), &KEY).0, 409);
    assert_eq!(get_collateral(&workspace), collateral + 7);

    workspace.run_command("backup --output backup");
    drop((gateways, cluster));
    std::fs::rename(workspace.get_path("cluster"), workspace.get_path("old")).unwrap();
    workspace.run_command(
        "restore --backup backup --source-cluster old --replicas 4 --accept-loss-after 0",
    );
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, HOUSE, "--timeout 60");
    assert_eq!(gateway.post_operation(&create_deposit(7), &KEY), first);
    assert_eq!(get_collateral(&workspace), collateral + 7);
}

#[test]
fn compaction_keeps_every_key_and_passes_an_audit() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    drop(start_archiver(&workspace));
    workspace.run_command("backup --output backup");
    let gateway = Gateway::start(&workspace, HOUSE, "--timeout 60");
    let send_trades = || {
        let post = |number: u32| {
            let trade = json!({
                "operation": "book_trade", "portfolio": 50, "trade_id": format!("trade-{number}"),
                "instrument": 0, "quantity": 1, "price": 100, "confirm": true,
            });
            gateway.post_operation(&trade, &[("Idempotency-Key", &number.to_string())])
        };
        Vec::from_iter((0..250).map(post))
    };
    let replies = send_trades();
    assert!(replies.iter().all(|(status, _)| *status == 200), "{:?}", replies[0]);
    let output = workspace.run_command("compact");
    assert!(output.starts_with("Examined 1 table nodes"), "{output}");
    assert_eq!(send_trades(), replies);
    complete_archive(&workspace);
    workspace.run_command("audit --archive archive --backup backup");
}

#[test]
fn key_keeps_a_rejection_for_an_absent_portfolio_and_passes_an_audit() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    drop(start_archiver(&workspace));
    workspace.run_command("backup --output backup");
    let gateway = Gateway::start(&workspace, HOUSE, "--timeout 60");
    let deposit = json!({"operation": "adjust_collateral", "portfolio": "new", "amount": 7});
    let (status, first) = gateway.post_operation(&deposit, &KEY);
    assert_eq!(status, 422, "{first}");
    workspace.call_operation("open_portfolio new");
    let (status, second) = gateway.post_operation(&deposit, &KEY);
    assert_eq!((status, &second["message"]), (422, &first["message"]));
    let arguments = "adjust_collateral new --amount 7 --idempotency-key deposit-17 --timeout 60";
    assert_eq!(get_exit_status(&workspace, arguments), 3);
    assert_eq!(workspace.call_operation("get_margin new")["margin"]["collateral"], 0);
    complete_archive(&workspace);
    workspace.run_command("audit --archive archive --backup backup");
}

/// Sends a deposit of 1 under each of `keys` at once. Returns the sequence numbers of their effects.
/// `keys` are indexes into the keys of one table of the client's key index.
fn deposit_with_keys(workspace: &Workspace, keys: std::ops::Range<usize>) -> Vec<Sequence> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _context = runtime.enter();
    let directory = workspace.get_directory();
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let client = Client::open(directory.path(), options).unwrap();
    let identity = client.load_identity(&directory.get_client_key_path(HOUSE)).unwrap();
    let find_index_root = |key| {
        let mut plan = Plan { accesses: Vec::new(), cost_us: 1, max_reply_bytes: 1 };
        add_key_tables(&mut plan, get_clearing_house_client(0), key, Revision::CURRENT).unwrap();
        plan.accesses[0].object.get_root_node()
    };
    let all_keys = (0..).map(|number: u32| IdempotencyKey::from_text(&number.to_string()));
    let root = find_index_root(IdempotencyKey::from_text("0"));
    let selected = all_keys.filter(|&key| find_index_root(key) == root);
    let calls = Vec::from_iter(selected.take(keys.end).skip(keys.start).map(|key| {
        let (client, identity) = (client.clone(), identity.clone());
        let deposit = Operation::AdjustCollateral { portfolio: 50.into(), amount: 1.into() };
        let options = RequestOptions { idempotency_key: Some(key), ..RequestOptions::default() };
        tokio::spawn(async move { client.call_with(&identity, deposit.encode(), options).await })
    }));
    calls.into_iter().map(|call| runtime.block_on(call).unwrap().unwrap().sequence).collect()
}

#[test]
fn keys_survive_a_restore_that_replays_the_growth_of_their_table() {
    const BATCH_LENGTH: usize = 200;
    const KEY_COUNT: usize = 4 * BATCH_LENGTH;
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    let collateral = get_collateral(&workspace);
    drop(start_archiver(&workspace));
    workspace.run_command("backup --output backup");
    let mut sequences = Vec::new();
    for start in (0..KEY_COUNT).step_by(BATCH_LENGTH) {
        if start + BATCH_LENGTH == KEY_COUNT {
            // Proposers learn from a stable checkpoint that the root is full.
            complete_archive(&workspace);
        }
        sequences.extend(deposit_with_keys(&workspace, start..start + BATCH_LENGTH));
    }
    complete_archive(&workspace);
    let final_collateral = get_collateral(&workspace);
    assert!(final_collateral >= collateral + KEY_COUNT as i64);
    drop(cluster);
    std::fs::rename(workspace.get_path("cluster"), workspace.get_path("old")).unwrap();
    workspace
        .run_command("restore --backup backup --archive archive --source-cluster old --replicas 4 --accept-loss-after 0");
    let _cluster = workspace.start_cluster();
    for keys in [0..BATCH_LENGTH, KEY_COUNT - BATCH_LENGTH..KEY_COUNT] {
        assert_eq!(deposit_with_keys(&workspace, keys.clone()), sequences[keys]);
    }
    assert_eq!(get_collateral(&workspace), final_collateral);
    workspace.run_command("backup --output restored");
    let backup = selex_operations::Backup::open(&workspace.get_path("restored"), None).unwrap();
    let objects = backup.checkpoint().snapshot.iter_objects();
    assert_eq!(objects.filter(|entry| entry.object.is_key_index_node()).count(), 17);
}

#[test]
fn key_is_the_same_with_and_without_quotes() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let collateral = get_collateral(&workspace);
    let gateway = Gateway::start(&workspace, HOUSE, "--timeout 60");
    for keys in [[r#""a""#, "a"], [r"b\c", r#""b\\c""#]] {
        let [first, second] =
            keys.map(|key| gateway.post_operation(&create_deposit(7), &[("Idempotency-Key", key)]));
        assert_eq!((first.0, &first), (200, &second));
        for key in keys {
            assert_eq!(
                workspace.call_operation(&format!("{DEPOSIT} --idempotency-key {key}")),
                first.1
            );
        }
    }
    assert_eq!(get_collateral(&workspace), collateral + 14);
}

#[test]
fn opening_that_its_key_rejects_uses_no_quota() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let count_objects = || {
        let output = workspace.run_command("client list --json");
        let clients = output.lines().map(|line| line.parse::<Value>().unwrap());
        clients.map(|client| client["object_count"].as_u64().unwrap()).sum::<u64>()
    };
    let (object_count, opening) =
        (count_objects(), "--as firm-100 --idempotency-key k open_portfolio");
    let reply = workspace.call_operation(&format!("{opening} FIRST"));
    assert_eq!(workspace.call_operation(&format!("{opening} FIRST")), reply);
    assert_eq!(get_exit_status(&workspace, &format!("--timeout 60 {opening} SECOND")), 3);
    assert_eq!(count_objects(), object_count + 1);
}

#[test]
fn repeat_may_write_its_amount_in_another_notation() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, HOUSE, "--timeout 60");
    let first = workspace.call_operation(&format!("{DEPOSIT} --idempotency-key deposit-17"));
    for amount in [json!("7"), json!(7.0), json!("7.00")] {
        let deposit =
            json!({"operation": "adjust_collateral", "portfolio": "50", "amount": amount});
        assert_eq!(gateway.post_operation(&deposit, &KEY), (200, first.clone()), "{amount}");
    }
}

#[test]
fn key_has_one_effect_after_the_clock_of_the_gateway_steps_past_its_retention() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let library = crate::clocks::build_clock_library(&workspace);
    let arguments =
        format!("gateway --key-file cluster/clients/{HOUSE}.key --listen 127.0.0.1:0 --timeout 60");
    let mut command = workspace.create_command(&arguments);
    command.env("LD_PRELOAD", library);
    let gateway = Gateway::from_command(command);
    // The Date header shows the gateway's clock. Its first word is the day of the week.
    let get_weekday = || gateway.get_date()[..3].to_owned();

    let (collateral, weekday) = (get_collateral(&workspace), get_weekday());
    let first = gateway.post_operation(&create_deposit(7), &KEY);
    std::fs::write(workspace.get_path("stepped"), "").unwrap();
    wait_until("the step", || get_weekday() != weekday);
    assert_eq!((first.0, &first), (200, &gateway.post_operation(&create_deposit(7), &KEY)));
    assert_eq!(get_collateral(&workspace), collateral + 7);
}

#[test]
fn call_that_is_repeated_after_an_unknown_outcome_has_one_effect() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    let collateral = get_collateral(&workspace);
    for (key, effect_count) in [("early", 1), ("late", 2)] {
        let deposit = format!("{DEPOSIT} --idempotency-key {key}");
        if key == "early" {
            // Its output is lost, as if the caller had crashed.
            assert_eq!(get_exit_status(&workspace, &format!("{deposit} --timeout 60")), 0);
        }
        let status = run_without_quorum(&cluster, || {
            get_exit_status(&workspace, &format!("{deposit} --timeout 1"))
        });
        assert_eq!(status, 5);
        assert_eq!(workspace.call_operation(&deposit), workspace.call_operation(&deposit));
        assert_eq!(get_collateral(&workspace), collateral + 7 * effect_count);
    }
}

#[test]
fn exit_status_tells_the_outcome() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.run_command("keygen unregistered.key --client 5000");
    let trade = "book_trade 50 --trade-id 1 --instrument 1 --quantity 1 --price 100";
    for (arguments, expected) in [
        ("get_margin 50", 0),
        ("check_order 50 --instrument 1 --quantity 10000000000", 0),
        (trade, 0),
        (trade, 0),
        ("adjust_collateral 50 --amount 1 --idempotency-key a", 0),
        ("adjust_collateral 50 --amount 2 --idempotency-key a", 3),
        ("adjust_collateral 50 --amount -1000000000000000", 3),
        ("get_margin 1 --as firm-100", 3),
        ("get_group_margin 1", 3),
        ("get_margin 1 --key-file unregistered.key", 4),
        ("get_margin 1 --idempotency-key=", 2),
        ("adjust_collateral 50 --amount 1 --idempotency-key \"\"", 3),
    ] {
        assert_eq!(
            get_exit_status(&workspace, &format!("{arguments} --timeout 60")),
            expected,
            "{arguments}"
        );
    }
}

#[test]
fn request_of_a_caller_that_timed_out_or_disconnected_never_takes_effect() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, HOUSE, "--timeout 60");
    let collateral =
        gateway.post_operation(&create_deposit(1), &[]).1["margin"]["collateral"].clone();
    assert_eq!([gateway.get_page("/livez").0, gateway.get_page("/readyz").0], [200, 200]);
    let has_metric =
        |line: &str| gateway.get_page("/metrics").1.lines().any(|actual| actual == line);
    run_without_quorum(&cluster, || {
        wait_until("a failing probe", || gateway.get_page("/readyz").0 == 503);
        let (status, body) =
            gateway.post_operation(&create_deposit(10), &[("Request-Timeout", "0.5")]);
        assert!(matches!(status, 503 | 504), "{body}");

        let mut socket = TcpStream::connect(&gateway.address).unwrap();
        let body = create_deposit(100).to_string();
        let headers = "Host: localhost\r\nContent-Type: application/json\r\nIdempotency-Key: gone";
        let request = format!(
            "POST /v1/call HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        socket.write_all(gateway.authorize_request(&request).as_bytes()).unwrap();
        wait_until("the call", || has_metric("selex_gateway_active_calls 1"));
        drop(socket);
        wait_until("the disconnect", || has_metric("selex_gateway_abandoned_calls_total 1"));
        // The last attempt lives for 1 s.
        std::thread::sleep(Duration::from_millis(1500));
    });
    // The first read could be ordered before a request that is still queued.
    assert_eq!(
        [get_collateral(&workspace), get_collateral(&workspace)],
        [collateral.as_i64().unwrap(); 2]
    );
    assert!(has_metric(r#"selex_gateway_responses_total{status="200"} 1"#));
}

#[test]
fn price_update_that_timed_out_in_an_outage_never_overwrites_a_later_one() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "prices", "--timeout 60");
    let post_price = |price: i64, headers: &[(&str, &str)]| {
        let prices = json!([{"instrument": 0, "price": price}]);
        gateway.post_operation(&json!({"operation": "update_prices", "prices": prices}), headers)
    };
    let first_version = post_price(10_000, &[]).1["price_version"].as_u64().unwrap();
    (0..2).for_each(|replica| cluster.pause(ReplicaId(replica)).unwrap());
    (0..2).for_each(|replica| cluster.wait_until_paused(ReplicaId(replica)).unwrap());
    let (status, body) = post_price(11_111, &[("Request-Timeout", "1")]);
    assert!(matches!(status, 503 | 504), "{body}");

    // Replica 0 still has the old update in its socket when the later one is accepted.
    cluster.resume(ReplicaId(1)).unwrap();
    assert_eq!(post_price(12_222, &[]).0, 200);
    cluster.resume(ReplicaId(0)).unwrap();
    workspace.wait_until_healthy();
    let reply = workspace.call_operation("get_instrument 0");
    assert_eq!([&reply["price"], &reply["price_version"]], [12_222, first_version + 1]);
}
