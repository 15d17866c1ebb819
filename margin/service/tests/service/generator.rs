//! The generated state and traffic.

use selex_margin::*;
use selex_service::{Digest, ObjectId};

use crate::fixture::*;

fn create_generator(portfolio_bytes_mean: u64, portfolio_bytes_sigma: f64) -> StateGenerator {
    let description = StateDescription {
        seed: 1,
        firm_count: 30,
        firm_weight: 1,
        portfolio_count: 200,
        instrument_count: 2_000,
        portfolio_bytes_mean,
        portfolio_bytes_sigma,
        scenario_count: 0,
    };
    StateGenerator::new(description).unwrap()
}

#[test]
fn sizes_have_the_described_mean_and_the_cap() {
    let compute_sizes = |mean, sigma| -> Vec<u64> {
        let generator = create_generator(mean, sigma);
        (0..50_000).map(|portfolio| generator.get_portfolio_bytes(portfolio)).collect()
    };
    for mean in [1_000, 200_000] {
        let actual = compute_sizes(mean, 0.8).iter().sum::<u64>() / 50_000;
        assert!(actual.abs_diff(mean) < mean / 50, "the mean is {actual}");
    }
    assert!(compute_sizes(6_400, 0.0).iter().all(|&size| size == 6_400));
    assert_eq!(compute_sizes(2_000_000, 1.0).into_iter().max(), Some(4 << 20));
}

/// Recorded histories describe their initial state only by its seed.
#[test]
fn generated_state_never_changes() {
    let generator = create_generator(1_000, 0.8);
    // The checker ignores the owner indexes.
    let ids = generator.iter_object_ids().filter(|id| !id.is_owner_index());
    let objects = ids.map(|id| generator.generate_object(id).unwrap());
    let digests: Vec<Digest> = objects.map(|object| object.digest()).collect();
    assert_eq!(format!("{:?}", Digest::of_value("state", &digests)), "baa5153c2238");
    assert_eq!(generator.generate_object(ObjectId(200)), None);
    let byte_count = generator.generate_object(ObjectId(7)).unwrap().len();
    assert_eq!(generator.get_portfolio_bytes(7), byte_count as u64);
    let market = generator.generate_object(MARKET_OBJECT).unwrap();
    assert_eq!(MarketData::decode(&market).as_ref(), Ok(generator.market()));
}

#[test]
fn most_generated_writes_succeed_and_some_fail() {
    let generator = create_generator(1_000, 0.8);
    let clients = generator.description().list_clients();
    let mut fixture = Fixture::new(generator.market());
    let objects =
        generator.iter_object_ids().map(|id| (id, generator.generate_object(id).unwrap()));
    fixture.objects.extend(objects);
    let mut applied_counts = [0; 3];
    for round in 0..2_000 {
        let (source, destination) = (round % 200, (round + 7) % 200);
        let kinds = [
            TrafficKind::BookTrade(source),
            TrafficKind::AdjustCollateral(source),
            TrafficKind::TransferPosition { source, destination },
            TrafficKind::UpdatePrices,
        ];
        for (index, kind) in kinds.into_iter().enumerate() {
            let (id, operation) = generator.generate_operation(kind, round * 4 + index as u64);
            let roles = clients.iter().find(|client| client.id == id).unwrap().roles;
            let caller = selex_service::Caller { client: id, roles };
            let body = fixture.execute_payload(caller, &operation.encode()).unwrap().body;
            if let Some(count) = applied_counts.get_mut(index) {
                *count += u32::from(body.get_status() == Some(Status::Applied));
            }
        }
    }
    assert!(
        applied_counts.iter().all(|count| (1_700..1_960).contains(count)),
        "{applied_counts:?}"
    );
}
