use super::*;

const MAX_BYTES: u64 = 1 << 30;
const SECOND: Duration = Duration::from_secs(1);
const FULL_SPACE: HistorySpace = HistorySpace {
    max_bytes: MAX_BYTES,
    byte_count: MAX_BYTES,
    unarchived_bytes: None,
    released_sequence: Sequence(0),
};
const FLOOD: (u16, usize) = (1, 10_000_000);
const LIGHT_CLIENT: (u16, usize) = (1, 10);

/// Runs clients for `duration_s`, each with a weight and a rate in bytes/s. A refused one writes
/// nothing. Returns each one's bytes.
fn run_clients(clients: &[(u16, usize)], duration_s: u64, mut space: HistorySpace) -> Vec<usize> {
    let (mut shares, mut byte_counts) = (ClientShares::default(), vec![0; clients.len()]);
    for second in 1..=duration_s {
        let refusals = shares.update_refusals(space);
        let records = (0..).map(ClientId).zip(clients.iter().map(|&(_, rate)| rate));
        let records = Vec::from_iter(records.filter(|&(client, _)| !refusals.contains(client)));
        for &(client, byte_count) in &records {
            shares.record_call(client, Sequence(second));
            byte_counts[client.0 as usize] += byte_count;
            space.unarchived_bytes = space.unarchived_bytes.map(|bytes| bytes + byte_count as u64);
        }
        let get_weight = |client: ClientId| clients[client.0 as usize].0;
        shares.charge_records(records.into_iter(), SECOND, space, get_weight);
    }
    byte_counts
}

/// Returns the rate that each client reaches on a full history without an archiver.
fn measure_rates(clients: &[(u16, usize)], duration_s: u64) -> Vec<usize> {
    let byte_counts = run_clients(clients, duration_s, FULL_SPACE);
    byte_counts.into_iter().map(|byte_count| byte_count / duration_s as usize).collect()
}

/// Returns `count` firms that share `total_rate` in a Zipf distribution.
fn create_firms(count: u32, exponent: f64, total_rate: f64) -> Vec<(u16, usize)> {
    let parts = (1..=count).map(|rank| f64::from(rank).powf(-exponent));
    let sum: f64 = parts.clone().sum();
    parts.map(|part| (1, (total_rate * part / sum) as usize)).collect()
}

#[test]
fn flood_gets_its_weights_rate_and_a_multiple_of_the_ordinary_traffic() {
    for (weight, other_rate) in [(1, 10), (4, 10), (1, 50_000)] {
        let rates = measure_rates(&[(weight, FLOOD.1), (1, other_rate)], 86_400);
        let expected = 64_000 * usize::from(weight) + 3 * other_rate;
        assert!((expected..expected + 7000).contains(&rates[0]), "{rates:?}, expected {expected}");
        assert_eq!(rates[1], other_rate);
    }
}

#[test]
fn two_flooding_clients_are_limited() {
    let rates = measure_rates(&[FLOOD, FLOOD, LIGHT_CLIENT], 86_400);
    assert!(rates[0].max(rates[1]) < 70_000, "two clients displace the history: {rates:?}");
}

#[test]
fn twelve_flooding_clients_among_3000_firms_are_limited() {
    let clients = [vec![FLOOD; 12], vec![(1, 20); 3000]].concat();
    let rates = measure_rates(&clients, 600);
    assert!(rates[..12].iter().all(|&rate| rate < 400_000), "{:?}", &rates[..12]);
    assert_eq!(rates[12..], [20; 3000]);
}

#[test]
fn ordinary_heavy_traffic_is_not_limited() {
    // 200,000 requests/s of 370 bytes fill this history in 15 s.
    let houses = vec![(256, 4_000_000); 16];
    let mut cases = vec![
        vec![(256, 15_000_000), LIGHT_CLIENT],
        vec![(1, 5_000_000), (1, 2_000_000)],
        vec![(1, 15_000_000)],
        [create_firms(5, 1.0, 74e6), vec![LIGHT_CLIENT]].concat(),
        [create_firms(30, 1.0, 74e6), vec![LIGHT_CLIENT]].concat(),
        [create_firms(3000, 1.0, 10e6), houses.clone()].concat(),
        [create_firms(3000, 1.2, 74e6), houses].concat(),
    ];
    cases.extend([0.8, 1.0, 1.2, 1.5].map(|exponent| create_firms(3000, exponent, 74e6)));
    for (index, clients) in cases.iter().enumerate() {
        let expected = Vec::from_iter(clients.iter().map(|&(_, rate)| rate));
        assert!(measure_rates(clients, 200) == expected, "case {index} is limited");
    }
}

#[test]
fn busy_client_within_its_allowance_counts_as_ordinary_traffic() {
    let rates = [12_000_000, 5_000_000, 1_500_000, 1_500_000];
    assert_eq!(measure_rates(&rates.map(|rate| (1, rate)), 3600), rates);
    // It raises a flood's allowance by three times its own rate.
    let rates = measure_rates(&[FLOOD, (1, 200_000), (1, 50_000)], 86_400);
    assert!((814_000..821_000).contains(&rates[0]), "{rates:?}");
}

#[test]
fn client_is_not_limited_while_it_displaces_no_record() {
    let is_refused = |byte_count, released| {
        let space =
            HistorySpace { byte_count, released_sequence: Sequence(released), ..FULL_SPACE };
        let mut shares = ClientShares::default();
        shares.record_call(ClientId(1), Sequence(1));
        shares.record_call(ClientId(0), Sequence(2));
        let records = [(ClientId(0), MAX_BYTES as usize)];
        shares.charge_records(records.into_iter(), SECOND, space, |_| 1);
        shares.update_refusals(space).contains(ClientId(0))
    };
    assert!(is_refused(MAX_BYTES, 0));
    assert!(!is_refused(MAX_BYTES / 3 * 2, 0));
    assert!(!is_refused(MAX_BYTES, 1));
}

#[test]
fn refusal_does_not_charge_for_records_that_displaced_nothing() {
    const RATE: usize = 640_000;
    // The other client calls while the history fills, or long after it is full.
    for other_call_second in [1, 10_000] {
        let (mut shares, mut space) = (ClientShares::default(), FULL_SPACE);
        let (mut refused_s, mut max_refused_s) = (0, 0);
        space.byte_count = 0;
        for second in 1..=20_000 {
            if second == other_call_second {
                shares.record_call(ClientId(1), Sequence(second));
            }
            let record = (refused_s == 0).then_some((ClientId(0), RATE));
            space.byte_count =
                (space.byte_count + record.map_or(0, |_| RATE as u64)).min(MAX_BYTES);
            shares.charge_records(record.into_iter(), SECOND, space, |_| 1);
            refused_s = if shares.update_refusals(space).is_empty() { 0 } else { refused_s + 1 };
            max_refused_s = max_refused_s.max(refused_s);
        }
        assert_eq!(max_refused_s, 9, "one second at ten times the allowed rate");
    }
}

#[test]
fn floods_leave_space_for_other_clients_while_the_archiver_is_away() {
    let space = HistorySpace { unarchived_bytes: Some(0), ..FULL_SPACE };
    for flood_count in [1, 8, 16] {
        let clients = [vec![(256, 1_000_000); flood_count], vec![(1, 1000)]].concat();
        let byte_counts = run_clients(&clients, 3600, space);
        assert_eq!(byte_counts[flood_count], 3600 * 1000, "{flood_count} floods");
    }
    let total_bytes: usize = run_clients(&[(1, 100_000); 100], 3600, space).into_iter().sum();
    assert_eq!(total_bytes as u64 * 16 / MAX_BYTES, 14, "all clients are refused at seven eighths");
}
