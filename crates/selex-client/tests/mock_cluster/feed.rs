use std::time::Duration;

use selex_client::{ChangeFeed, WatchError};
use selex_types::QueryResponse::{Changes, ChangesDiscarded, Clock};
use selex_types::*;

use crate::mock::*;

const SECOND: Duration = Duration::from_secs(1);

fn create_batch(json: &str) -> ChangeBatch {
    let change = Change { sequence: Sequence(1), time: Timestamp(0), json: json.into() };
    ChangeBatch { changes: vec![change], through: Sequence(1) }
}

/// `respond` takes the index of a replica that is asked for changes.
async fn start_feed(
    respond: impl Fn(usize) -> Response + Send + 'static,
) -> (MockCluster, ChangeFeed) {
    let cluster = MockCluster::start(move |index, message| match message {
        ClientMessage::Query { query: Query::Changes { .. } | Query::FeedStart { .. }, .. } => {
            respond(index)
        }
        ClientMessage::Query { query: Query::FeedClock, .. } => {
            Response::Query(Clock(get_cluster_time()))
        }
        _ => Response::Nothing,
    })
    .await;
    let feed = ChangeFeed::connect(&cluster.client, &cluster.identity);
    (cluster, feed)
}

#[tokio::test]
async fn timeout_may_be_unlimited() {
    let (_cluster, feed) = start_feed(|_| Response::Query(Changes(create_batch("1")))).await;
    assert_eq!(feed.fetch_changes(Sequence(0), Duration::MAX).await, Ok(create_batch("1")));
    assert_eq!(feed.fetch_position(Duration::MAX).await, Ok(Sequence(1)));
}

fn respond_with_position(sequence: u64) -> Response {
    Response::Query(Changes(ChangeBatch { changes: Vec::new(), through: Sequence(sequence) }))
}

/// The replicas' clocks are hours apart, each orders one request per second, and replica 0 lies.
#[tokio::test]
async fn feed_that_begins_during_an_outage_starts_before_it() {
    let origin = get_cluster_time() - 100 * SECOND;
    let get_position = move |time: Timestamp| time.duration_since(origin).as_secs();
    let (sender, receiver) = std::sync::mpsc::channel();
    let mut first_query_time = None;
    let cluster = MockCluster::start(move |index, message| {
        let (now, skew) = (get_cluster_time(), 3600 * index as u32 * SECOND);
        match *message {
            ClientMessage::Query { query: Query::FeedClock, .. } => {
                let _ = sender.send(get_position(now));
                match now < *first_query_time.get_or_insert(now) + 2 * SECOND {
                    true => Response::Disconnect,
                    false => Response::Query(Clock(now + skew)),
                }
            }
            ClientMessage::Query { query: Query::FeedStart { time, .. }, .. } => {
                respond_with_position(if index == 0 { u64::MAX } else { get_position(time - skew) })
            }
            _ => Response::Nothing,
        }
    })
    .await;
    let feed = ChangeFeed::connect(&cluster.client, &cluster.identity);
    let position = feed.fetch_position(LONG_TIMEOUT).await.unwrap();
    let position_at_first_query = receiver.recv().unwrap();
    assert!((80..=position_at_first_query).contains(&position.0), "{position}");
}

#[tokio::test]
async fn feed_starts_if_two_replicas_know_its_position() {
    let (_cluster, feed) = start_feed(|index| match index {
        0 | 1 => Response::Query(ChangesDiscarded),
        2 => respond_with_position(1),
        _ => Response::DelayedQuery(SECOND, Changes(create_batch("1"))),
    })
    .await;
    assert_eq!(feed.fetch_position(LONG_TIMEOUT).await, Ok(Sequence(1)));
}

#[tokio::test]
async fn outdated_start_position_applies_only_if_no_further_replica_responds() {
    for (is_responding, expected) in [(true, Sequence(1)), (false, Sequence(0))] {
        let (_cluster, feed) = start_feed(move |index| match index {
            0 => respond_with_position(0),
            1 => Response::Query(ChangesDiscarded),
            2 => respond_with_position(1),
            _ if is_responding => Response::DelayedQuery(SECOND / 2, Changes(create_batch("1"))),
            _ => Response::Nothing,
        })
        .await;
        assert_eq!(feed.fetch_position(Duration::MAX).await, Ok(expected));
    }
}

#[tokio::test]
async fn start_position_that_only_one_replica_reports_is_an_error() {
    let (_cluster, feed) = start_feed(|index| match index {
        0 | 1 => Response::Query(ChangesDiscarded),
        2 => respond_with_position(9),
        _ => Response::Nothing,
    })
    .await;
    assert_eq!(feed.fetch_position(Duration::MAX).await, Err(WatchError::UnknownStart));
}

#[tokio::test]
async fn distant_replica_confirms_what_two_others_have_discarded() {
    let (_cluster, feed) = start_feed(|index| match index {
        0 | 1 => Response::Query(ChangesDiscarded),
        2 => Response::Query(Changes(create_batch("1"))),
        _ => Response::DelayedQuery(SECOND, Changes(create_batch("1"))),
    })
    .await;
    assert_eq!(feed.fetch_changes(Sequence(0), LONG_TIMEOUT).await, Ok(create_batch("1")));
}

#[tokio::test]
async fn changes_that_only_one_correct_replica_retains_are_an_error() {
    let empty = ChangeBatch { changes: Vec::new(), through: Sequence(0) };
    for (lie, timeout, expected) in [
        (create_batch("2"), LONG_TIMEOUT, WatchError::Discarded { first_missing: Sequence(1) }),
        (empty, SECOND, WatchError::Timeout(SECOND)),
    ] {
        let (_cluster, feed) = start_feed(move |index| match index {
            0 | 1 => Response::Query(ChangesDiscarded),
            2 => Response::Query(Changes(create_batch("1"))),
            _ => Response::Query(Changes(lie.clone())),
        })
        .await;
        assert_eq!(feed.fetch_changes(Sequence(0), timeout).await, Err(expected));
    }
}

#[tokio::test]
async fn responses_that_outlast_a_call_complete_a_later_one() {
    let (_cluster, feed) =
        start_feed(|_| Response::DelayedQuery(SECOND, Changes(create_batch("1")))).await;
    for _ in 0..100 {
        if let Ok(batch) = feed.fetch_changes(Sequence(0), SECOND / 5).await {
            return assert_eq!(batch, create_batch("1"));
        }
    }
    panic!("100 calls have timed out");
}
