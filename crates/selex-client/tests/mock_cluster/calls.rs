use std::collections::{BTreeSet, HashSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use selex_client::{CallError, Identity, PreparedRequest, Rejection, Uncertainty};
use selex_types::ClientMessage::{Poll, Submit};
use selex_types::*;

use crate::mock::*;

const SHORT_TIMEOUT: Duration = Duration::from_millis(400);

#[tokio::test]
async fn matching_executors_are_accepted() {
    let cluster = MockCluster::start(|index, message| match message {
        Submit(request, _) if index < 2 && request.is_signed_by(CLUSTER, request.body.key) => {
            reply_with("right")
        }
        _ => Response::Nothing,
    })
    .await;
    let accepted = cluster.call(LONG_TIMEOUT).await.unwrap();
    assert_eq!((accepted.sequence, accepted.reply), (Sequence(7), "right".into()));
    assert!(!accepted.was_refused);
}

#[tokio::test]
async fn repeated_and_changing_answers_of_one_replica_count_once() {
    let cluster = MockCluster::start(|index, _| match index {
        0 => Response::Answers(["wrong", "wrong", "other", "wrong"].map(create_answer).into()),
        1 => reply_with("right"),
        _ => Response::Nothing,
    })
    .await;
    cluster.wait_for_cluster_time().await;
    let error = cluster.call(SHORT_TIMEOUT).await.unwrap_err();
    assert!(matches!(error, CallError::OutcomeUnknown(Uncertainty::Timeout { .. })), "{error}");
}

#[tokio::test]
async fn poll_outvotes_a_lying_executor() {
    let cluster = MockCluster::start(|index, message| match (index, message) {
        (0, _) => reply_with("wrong"),
        (1, Submit(..)) | (_, Poll { .. }) => reply_with("right"),
        _ => Response::Nothing,
    })
    .await;
    assert_eq!(cluster.call(LONG_TIMEOUT).await.unwrap().reply, "right");
    assert_eq!(cluster.client.get_statistics().polled_count, 1);
}

#[tokio::test]
async fn poll_replaces_a_withheld_reply() {
    let cluster = MockCluster::start(|index, message| match (index, message) {
        (1, Submit(..)) | (2.., Poll { .. }) => reply_with("right"),
        _ => Response::Nothing,
    })
    .await;
    assert_eq!(cluster.call(LONG_TIMEOUT).await.unwrap().reply, "right");
}

#[tokio::test]
async fn lost_request_is_submitted_again() {
    let mut has_polled = [false; 4];
    let cluster = MockCluster::start(move |index, message| match message {
        Submit(..) if has_polled[index] => reply_with("right"),
        Poll { .. } => {
            has_polled[index] = true;
            Response::Refusal(Refusal::UnknownRequest)
        }
        _ => Response::Nothing,
    })
    .await;
    assert_eq!(cluster.call(LONG_TIMEOUT).await.unwrap().reply, "right");
}

#[tokio::test]
async fn request_is_submitted_again_after_a_reconnect() {
    let mut seen = HashSet::new();
    let cluster = MockCluster::start(move |index, message| match message {
        Submit(request, _) if seen.insert((index, request.compute_digest())) => {
            Response::Disconnect
        }
        Submit(..) => reply_with("right"),
        _ => Response::Nothing,
    })
    .await;
    assert_eq!(cluster.call(LONG_TIMEOUT).await.unwrap().reply, "right");
}

#[tokio::test]
async fn overloaded_request_can_be_sent_again() {
    let is_overloaded = Arc::new(AtomicBool::new(true));
    let flag = is_overloaded.clone();
    let mut seen = HashSet::new();
    let cluster = MockCluster::start(move |index, _| match flag.load(Ordering::Relaxed) {
        true => Response::Refusal(Refusal::Overloaded),
        false if seen.insert(index) => Response::Refusal(Refusal::NotReady),
        false => reply_with("right"),
    })
    .await;
    cluster.wait_for_cluster_time().await;
    let request = cluster.identity.prepare_request("payload".into());
    let error = cluster.client.send_request(&request, SHORT_TIMEOUT).await.unwrap_err();
    assert_eq!(error, CallError::Overloaded { timeout: SHORT_TIMEOUT });
    is_overloaded.store(false, Ordering::Relaxed);
    let sends = [(); 2].map(|()| cluster.client.send_request(&request, Duration::MAX));
    assert!(join_all(sends).await.into_iter().all(|result| result.unwrap().was_refused));
}

#[tokio::test]
async fn refused_key_is_reported_only_once_its_attempt_has_expired() {
    let refuse = || Response::Refusal(Refusal::Unauthorized);
    let cluster = MockCluster::start(move |_, message| expire_or(message, refuse())).await;
    let request = cluster.identity.prepare_request("payload".into());
    let error = cluster.client.send_request(&request, LONG_TIMEOUT).await.unwrap_err();
    assert_eq!(error, CallError::Unauthorized { client: ClientId(5) });
    assert!(request.get_attempt().unwrap().body.get_deadline() < Some(get_cluster_time()));

    let cluster = MockCluster::start(move |_, _| refuse()).await;
    cluster.wait_for_cluster_time().await;
    assert!(!cluster.call(SHORT_TIMEOUT).await.unwrap_err().is_final());
}

#[tokio::test]
async fn key_that_only_a_weak_quorum_refuses_still_gets_a_reply() {
    let cluster = MockCluster::start(|index, message| match message {
        _ if index < 2 => Response::Refusal(Refusal::Unauthorized),
        Poll { .. } => reply_with("right"),
        _ => Response::Nothing,
    })
    .await;
    assert_eq!(cluster.call(LONG_TIMEOUT).await.err(), None);
}

#[tokio::test]
async fn call_without_the_clusters_time_sends_nothing_and_is_final() {
    let cluster = MockCluster::start(|_, _| reply_with("right")).await;
    cluster.replicas[..2].iter().for_each(|replica| replica.abort());
    let request = cluster.identity.prepare_request("payload".into());
    let error = cluster.client.send_request(&request, SHORT_TIMEOUT).await.unwrap_err();
    assert!(matches!(error, CallError::Expired { .. }), "{error}");
    assert_eq!(request.get_attempt(), None);
}

#[tokio::test]
async fn answers_map_to_errors_and_an_expired_session_is_replaced() {
    let (sequence, failure) = (Sequence(1), Failure::UnknownObject(ObjectId(9)));
    let failed = Answer::Ordered { sequence, result: Err(failure.clone()) };
    let cases: [(Answer, CallError, bool); 5] = [
        (failed, Rejection::Failed { sequence, failure }.into(), false),
        (Answer::Invalid("bad".into()), Rejection::Invalid("bad".into()).into(), false),
        (
            Answer::Ordered { sequence, result: Err(Failure::OutcomeLost) },
            Uncertainty::OutcomeLost { sequence }.into(),
            false,
        ),
        (Answer::Acknowledged, Uncertainty::SessionExpired.into(), true),
        (Answer::SessionExpired, Uncertainty::SessionExpired.into(), true),
    ];
    for (answer, expected, is_session_replaced) in cases {
        let cluster = MockCluster::start(move |_, _| Response::Answers(vec![answer.clone()])).await;
        let get_session = || {
            let request = cluster.identity.prepare_request("".into());
            request.sign_attempt(get_cluster_time(), LONG_TIMEOUT);
            request.get_attempt().unwrap().body.id.session
        };
        let session = get_session();
        assert_eq!(cluster.call(LONG_TIMEOUT).await, Err(expected));
        assert_eq!(get_session() > session, is_session_replaced);
    }
}

#[tokio::test]
async fn oversized_request_is_rejected_locally() {
    let cluster = MockCluster::start(|_, _| Response::Nothing).await;
    let error = cluster.client.call(&cluster.identity, vec![0; 1 << 20].into()).await.unwrap_err();
    assert!(matches!(error, CallError::Rejected(Rejection::Invalid(_))), "{error}");
}

#[tokio::test]
async fn burst_over_the_reply_quota_completes() {
    let mut acknowledged = [0; 4];
    let cluster = MockCluster::start(move |index, message| {
        let Submit(request, _) = message else { return Response::Nothing };
        acknowledged[index] = request.body.acknowledged.0.max(acknowledged[index]);
        match request.body.id.number.0 < acknowledged[index] + 8 {
            true => reply_with("right"),
            false => Response::Refusal(Refusal::ReplyQuotaExceeded),
        }
    })
    .await;
    let requests: Vec<_> = (0..24).map(|_| cluster.identity.prepare_request("".into())).collect();
    let client = &cluster.client;
    let send = |request| async move { client.send_request(&request, LONG_TIMEOUT).await };
    assert!(join_all(requests.into_iter().map(send)).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn large_refused_backlog_causes_no_retry_storm() {
    const REQUEST_COUNT: usize = 20_000;
    let message_count = Arc::new(AtomicUsize::new(0));
    let counter = message_count.clone();
    let cluster = MockCluster::start(move |index, _| {
        counter.fetch_add(usize::from(index == 0), Ordering::Relaxed);
        Response::Refusal(Refusal::Overloaded)
    })
    .await;
    join_all((0..REQUEST_COUNT).map(|_| cluster.call(Duration::from_secs(3)))).await;
    let message_count = message_count.load(Ordering::Relaxed);
    assert!(message_count < 4 * REQUEST_COUNT, "replica 0 got {message_count} messages");
}

#[tokio::test]
async fn error_names_a_lagging_archiver() {
    let refuse = || Response::Refusal(Refusal::ArchiverBehind);
    let cluster = MockCluster::start(move |_, message| expire_or(message, refuse())).await;
    cluster.wait_for_cluster_time().await;
    let error = cluster.call(Duration::from_secs(2)).await.unwrap_err();
    assert!(error.is_final() && error.to_string().contains("selex archive"), "{error}");
}

#[tokio::test]
async fn request_moves_to_a_new_session_only_if_a_weak_quorum_has_closed_its_own() {
    for (closing_count, expected_session_count) in [(1, 1), (4, 2)] {
        let sessions = Arc::new(parking_lot::Mutex::new(BTreeSet::new()));
        let seen = sessions.clone();
        let cluster = MockCluster::start(move |index, message| {
            let Submit(request, _) = message else { return Response::Nothing };
            let (mut seen, session) = (seen.lock(), request.body.id.session);
            seen.insert(session);
            match index < closing_count && seen.first() == Some(&session) {
                true => Response::Answers(vec![Answer::SessionClosed]),
                false => reply_with("right"),
            }
        })
        .await;
        let request = cluster.identity.prepare_request("payload".into());
        for _ in 0..2 {
            cluster.client.send_request(&request, LONG_TIMEOUT).await.unwrap();
        }
        assert_eq!(sessions.lock().len(), expected_session_count);
    }
}

#[tokio::test]
async fn calls_that_move_together_after_a_long_wait_are_not_overloaded() {
    let mut first_session = None;
    let cluster = MockCluster::start(move |_, message| {
        let Submit(request, _) = message else { return Response::Nothing };
        let session = request.body.id.session;
        match *first_session.get_or_insert(session) == session {
            true => Response::Answers(vec![Answer::SessionClosed]),
            false => reply_with("right"),
        }
    })
    .await;
    cluster.wait_for_cluster_time().await;
    // The calls fill one batch of the client's commands.
    let mut calls = join_all((0..64).map(|_| cluster.call(LONG_TIMEOUT)));
    assert!(futures::poll!(&mut calls).is_pending());
    tokio::time::sleep(LONG_TIMEOUT / 7).await;
    assert_eq!(calls.await.into_iter().find_map(Result::err), None);
}

#[tokio::test]
async fn request_that_a_concurrent_call_moves_is_not_resolved_as_final() {
    for answer in [Answer::SessionClosed, Answer::NumberReused] {
        let mut first_session = None;
        let cluster = MockCluster::start(move |_, message| {
            let Submit(request, _) = message else { return Response::Nothing };
            let session = request.body.id.session;
            match *first_session.get_or_insert(session) == session {
                true => Response::Answers(vec![answer.clone()]),
                false => reply_with("right"),
            }
        })
        .await;
        cluster.wait_for_cluster_time().await;
        let request = cluster.identity.prepare_request("payload".into());
        request.sign_attempt(get_cluster_time(), LONG_TIMEOUT);
        let mut resolving = pin!(cluster.client.resolve_request(&request, LONG_TIMEOUT));
        assert!(futures::poll!(&mut resolving).is_pending());
        // The send ends before the other call reads its result.
        cluster.client.send_request(&request, LONG_TIMEOUT).await.unwrap();
        let error = resolving.await.unwrap_err();
        assert!(!error.is_final(), "{error}");
        cluster.client.resolve_request(&request, LONG_TIMEOUT).await.unwrap();
    }
}

#[tokio::test]
async fn unsent_request_expires_only_once_no_other_call_can_send_it() {
    let cluster = MockCluster::start(|_, _| reply_with("right")).await;
    cluster.replicas[..2].iter().for_each(|replica| replica.abort());
    let (client, request) = (&cluster.client, cluster.identity.prepare_request("payload".into()));
    let mut sending = Box::pin(client.send_request(&request, Duration::MAX));
    assert!(futures::poll!(&mut sending).is_pending());
    let check_errors = async |is_final| {
        let sent = client.send_request(&request, SHORT_TIMEOUT).await.unwrap_err();
        let resolved = client.resolve_request(&request, SHORT_TIMEOUT).await.unwrap_err();
        assert_eq!([sent.is_final(), resolved.is_final()], [is_final; 2], "{sent}; {resolved}");
    };
    check_errors(false).await;
    drop(sending);
    check_errors(true).await;
}

#[tokio::test]
async fn restored_attempt_that_was_not_ordered_has_an_unknown_outcome() {
    for response in [
        || Response::Nothing,
        || Response::Refusal(Refusal::Unauthorized),
        || Response::Answers(vec![Answer::NumberReused]),
    ] {
        let cluster = MockCluster::start(move |_, message| expire_or(message, response())).await;
        let request = cluster.identity.prepare_request("payload".into());
        request.sign_attempt(get_cluster_time(), SHORT_TIMEOUT);
        let restored = PreparedRequest::restore(request.get_attempt().unwrap());
        let expected = Err(Uncertainty::AttemptNotOrdered.into());
        assert_eq!(cluster.client.resolve_request(&restored, LONG_TIMEOUT).await, expected);
        assert_eq!(cluster.client.send_request(&restored, LONG_TIMEOUT).await, expected);
    }
}

fn create_keyed_options() -> RequestOptions {
    RequestOptions { idempotency_key: Some(IdempotencyKey::from_text("a")), ..Default::default() }
}

#[tokio::test]
async fn unsent_keyed_request_says_nothing_about_its_key() {
    let cluster = MockCluster::start(|_, _| reply_with("right")).await;
    cluster.replicas[..2].iter().for_each(|replica| replica.abort());
    let request = cluster.identity.prepare_request_with("payload".into(), create_keyed_options());
    let sent = cluster.client.send_request(&request, SHORT_TIMEOUT).await.unwrap_err();
    let resolved = cluster.client.resolve_request(&request, SHORT_TIMEOUT).await.unwrap_err();
    assert!(!sent.is_final() && !resolved.is_final(), "{sent}; {resolved}");
}

#[tokio::test]
async fn request_that_was_sent_to_another_cluster_is_not_reported_as_rejected() {
    let cluster = MockCluster::start(|_, message| match message {
        Submit(request, _) if request.is_signed_by(CLUSTER, request.body.key) => {
            reply_with("right")
        }
        _ => Response::Answers(vec![Answer::Invalid("signature".into())]),
    })
    .await;
    let identity = Identity::new(ClusterId([4; 16]), ClientId(5), SecretKey::generate());
    let [unkeyed, keyed] = [RequestOptions::default(), create_keyed_options()].map(|options| {
        let request = identity.prepare_request_with("payload".into(), options);
        request.sign_attempt(get_cluster_time(), LONG_TIMEOUT);
        request
    });
    for request in [PreparedRequest::restore(unkeyed.get_attempt().unwrap()), unkeyed] {
        let sent = cluster.client.send_request(&request, LONG_TIMEOUT).await.unwrap_err();
        let resolved = cluster.client.resolve_request(&request, LONG_TIMEOUT).await.unwrap_err();
        assert!(!sent.is_final() && !resolved.is_final(), "{sent}; {resolved}");
    }
    assert_eq!(cluster.client.send_request(&keyed, LONG_TIMEOUT).await.unwrap().reply, "right");
}

#[tokio::test]
async fn request_that_cannot_take_effect_twice_moves_to_a_new_session() {
    for (answer, options) in [
        (Answer::SessionExpired, create_keyed_options()),
        (Answer::SessionClosed, create_keyed_options()),
        (Answer::Acknowledged, create_keyed_options()),
        (Answer::NumberReused, RequestOptions::default()),
    ] {
        let mut first_session = None;
        let cluster = MockCluster::start(move |_, message| {
            let Submit(request, _) = message else { return Response::Nothing };
            let session = request.body.id.session;
            match *first_session.get_or_insert(session) == session {
                true => Response::Answers(vec![answer.clone()]),
                false => reply_with("right"),
            }
        })
        .await;
        let result = cluster.client.call_with(&cluster.identity, "payload".into(), options).await;
        assert_eq!(result.unwrap().reply, "right");
    }
}

#[tokio::test]
async fn request_that_finds_a_table_node_full_is_sent_again_after_a_delay() {
    for options in [RequestOptions::default(), create_keyed_options()] {
        let mut first_id = None;
        let cluster = MockCluster::start(move |_, message| {
            let Submit(request, _) = message else { return Response::Nothing };
            let result = Err(Failure::TableNodeFull(ObjectId(1)));
            match *first_id.get_or_insert(request.body.id) == request.body.id {
                true => Response::Answers(vec![Answer::Ordered { sequence: Sequence(1), result }]),
                false => reply_with("right"),
            }
        })
        .await;
        let request = cluster.identity.prepare_request_with("payload".into(), options);
        let started_at = std::time::Instant::now();
        request.sign_attempt(get_cluster_time(), LONG_TIMEOUT);
        let restored = PreparedRequest::restore(request.get_attempt().unwrap());
        let accepted = cluster.client.send_request(&request, LONG_TIMEOUT).await.unwrap();
        assert_eq!(accepted.reply, "right");
        assert!(started_at.elapsed() > Duration::from_millis(500));
        // The restored attempt had no effect, but its successor had one.
        let error = cluster.client.send_request(&restored, LONG_TIMEOUT).await.unwrap_err();
        assert!(!error.is_final(), "{error}");
    }
}

#[tokio::test]
async fn keyed_call_that_was_not_ordered_has_an_unknown_outcome() {
    for refusal in [Refusal::Unauthorized, Refusal::ArchiverBehind] {
        let cluster =
            MockCluster::start(move |_, message| expire_or(message, Response::Refusal(refusal)))
                .await;
        let request = cluster.identity.prepare_request_with("".into(), create_keyed_options());
        let error = cluster.client.send_request(&request, Duration::from_secs(2)).await;
        assert!(!error.as_ref().unwrap_err().is_final(), "{error:?}");
    }
}

#[tokio::test]
async fn calls_leave_a_session_that_a_kept_request_holds_at_the_reply_quota() {
    let cluster = MockCluster::start(|_, message| match message {
        Submit(request, _) if request.body.id.number.0 < request.body.acknowledged.0 + 8 => {
            reply_with("right")
        }
        Submit(..) => Response::Refusal(Refusal::ReplyQuotaExceeded),
        _ => expire_or(message, Response::Nothing),
    })
    .await;
    cluster.identity.shorten_attempts();
    let kept = cluster.identity.prepare_request("".into());
    cluster.client.send_request(&kept, LONG_TIMEOUT).await.unwrap();
    for result in join_all((0..20).map(|_| cluster.call(LONG_TIMEOUT))).await {
        result.unwrap();
    }
    let id = kept.get_attempt().unwrap().body.id;
    cluster.client.send_request(&kept, LONG_TIMEOUT).await.unwrap();
    assert_eq!(kept.get_attempt().unwrap().body.id, id);
}

#[tokio::test]
async fn keyed_request_is_not_signed_anew_after_the_retention_of_its_key() {
    for (first_cluster, answer) in [
        (CLUSTER, Answer::SessionExpired),
        (CLUSTER, Answer::SessionClosed),
        (ClusterId([4; 16]), Answer::SessionExpired),
    ] {
        let identity = Identity::new(first_cluster, ClientId(5), SecretKey::generate());
        let request = identity.prepare_request_with("payload".into(), create_keyed_options());
        request.sign_attempt(get_cluster_time() - limits::IDEMPOTENCY_KEY_RETENTION, LONG_TIMEOUT);
        let first_id = request.get_attempt().unwrap().body.id;
        let cluster = MockCluster::start(move |_, message| match message {
            Submit(request, _) if request.body.id != first_id => reply_with("second effect"),
            _ => Response::Answers(vec![answer.clone()]),
        })
        .await;
        let expected = Err(Uncertainty::SessionExpired.into());
        for _ in 0..2 {
            assert_eq!(cluster.client.send_request(&request, LONG_TIMEOUT).await, expected);
        }
        assert_eq!(cluster.client.resolve_request(&request, LONG_TIMEOUT).await, expected);
    }
}

/// A gateway dates the calls of a batch from its headers, so `age` is the time that the body took.
/// See journal/bugs/clients2-8-idle-client-sheds-a-slow-batch.md.
#[tokio::test]
async fn idle_client_sheds_no_call_that_has_most_of_its_timeout_left() {
    let cluster = MockCluster::start(|_, _| reply_with("right")).await;
    cluster.wait_for_cluster_time().await;
    for age in [0, 100].map(Duration::from_secs) {
        let mut context = selex_client::CallContext::new(Duration::from_secs(600));
        context.started_at -= age;
        let requests = [(); 100].map(|()| cluster.identity.prepare_request("payload".into()));
        let calls = requests.iter().map(|it| cluster.client.send_request_with(it, context.clone()));
        let errors = Vec::from_iter(join_all(calls).await.into_iter().filter_map(Result::err));
        assert!(errors.iter().all(|it| matches!(it, CallError::Overloaded { .. })), "{errors:?}");
        assert!(errors.is_empty(), "{} calls with an age of {age:?} were shed", errors.len());
    }
}
