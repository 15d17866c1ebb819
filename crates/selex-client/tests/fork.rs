//! Clients in forked processes. This program has one test, so no other thread has a lock at the fork.

use std::io::{Read, Write};
use std::time::Instant;

use selex_client::{CallResult, Tracker};
use selex_types::{ClientMessage, Quorums, ReplicaId, decode};
use tokio::sync::oneshot;

/// Returns the first subscription of a new client, which has the secret of its reply address.
fn create_subscription() -> Vec<u8> {
    let (quorums, now) = (Quorums { replica_count: 4 }, Instant::now());
    let mut tracker = Tracker::<oneshot::Sender<CallResult>>::new(quorums, now);
    tracker.handle_connected(ReplicaId(0), now);
    let mut frames = tracker.drain_frames().map(|(_, frame)| frame);
    frames.find(|frame| matches!(decode(frame), Ok(ClientMessage::Subscribe(_)))).unwrap().into()
}

#[allow(unsafe_code)]
fn create_subscription_in_child() -> Vec<u8> {
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    // SAFETY: The only other thread waits for this test, and has no lock that the child needs.
    if unsafe { libc::fork() } == 0 {
        let is_failed = writer.write_all(&create_subscription()).is_err();
        // SAFETY: `_exit` has no precondition.
        unsafe { libc::_exit(is_failed.into()) }
    }
    drop(writer);
    let mut subscription = Vec::new();
    assert_ne!(reader.read_to_end(&mut subscription).unwrap(), 0);
    subscription
}

/// See journal/bugs/clients2-6-forked-clients-share-a-reply-address.md.
#[test]
fn clients_in_forked_processes_have_different_reply_addresses() {
    assert_ne!(create_subscription_in_child(), create_subscription_in_child());
    create_subscription();
    assert!(
        create_subscription_in_child() != create_subscription_in_child(),
        "the children of a client's process share a reply address"
    );
}
