use std::time::Duration;

use selex_client::{ChangeFeed, WatchError};
use selex_types::QueryResponse::{Changes, ChangesDiscarded};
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
        ClientMessage::Query { query: Query::Changes { .. }, .. } => respond(index),
        ClientMessage::Submit(..) => reply_with(""),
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
    assert_eq!(feed.fetch_position(Duration::MAX).await, Ok(Sequence(7)));
}

#[tokio::test]
async fn feed_opens_at_a_new_barrier_after_a_failed_one() {
    let mut first_id = None;
    let cluster = MockCluster::start(move |_, message| match message {
        ClientMessage::Submit(request, _) => {
            assert_eq!(request.body.command, Command::Barrier);
            match *first_id.get_or_insert(request.body.id) == request.body.id {
                true => Response::Answers(vec![Answer::SessionExpired]),
                false => reply_with(""),
            }
        }
        ClientMessage::Query { query: Query::Changes { .. }, .. } => {
            Response::Query(Changes(create_batch("1")))
        }
        _ => Response::Nothing,
    })
    .await;
    let feed = ChangeFeed::connect(&cluster.client, &cluster.identity);
    assert_eq!(feed.fetch_position(LONG_TIMEOUT).await, Ok(Sequence(7)));
}

#[tokio::test]
async fn client_that_may_not_watch_gets_no_position_from_its_barrier() {
    let (_cluster, feed) =
        start_feed(|_| Response::DelayedQuery(SECOND, QueryResponse::Unauthorized)).await;
    let result = feed.fetch_position(Duration::MAX).await;
    assert!(matches!(result, Err(WatchError::Unauthorized(_))), "{result:?}");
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

#[tokio::test]
async fn feed_that_does_not_open_names_the_cause() {
    let cluster = MockCluster::start(|_, message| match message {
        ClientMessage::Query { query: Query::Changes { .. }, .. } => {
            Response::Query(Changes(create_batch("1")))
        }
        _ => expire_or(message, Response::Refusal(Refusal::ArchiverBehind)),
    })
    .await;
    cluster.wait_for_cluster_time().await;
    let feed = ChangeFeed::connect(&cluster.client, &cluster.identity);
    let error = feed.fetch_position(2 * SECOND).await.unwrap_err();
    assert!(error.to_string().contains("selex archive"), "{error}");
}
