//! Connections between builds with different wire versions.

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use bytes::Bytes;
use selex_transport::Priority::{Bulk, Immediate};
use selex_transport::*;
use selex_types::{ClusterId, Member, Membership, PublicKey, ReplicaId, SecretKey, VersionRange};

const CLUSTER: ClusterId = ClusterId([1; 16]);
const LIMITS: Limits = Limits::new(4 << 20, 16 << 20);

/// The newer version starts each frame with `TAG` if the listener sends it, and with `!TAG` if not.
/// A frame that is only that byte has no equivalent in the older version.
const fn create_conversion<const TAG: u8>() -> Conversion {
    const fn get_tag(tag: u8, origin: FrameOrigin) -> u8 {
        if origin.is_from_dialer { !tag } else { tag }
    }
    Conversion {
        downgrade: |origin, frame| {
            assert_eq!(frame[0], get_tag(TAG, origin));
            Some(frame.slice(1..)).filter(|rest| !rest.is_empty())
        },
        upgrade: |origin, frame| Some([&[get_tag(TAG, origin)], &frame[..]].concat().into()),
    }
}

const CONVERSIONS: [Conversion; 3] =
    [create_conversion::<7>(), create_conversion::<8>(), create_conversion::<9>()];

fn create_endpoint<const MIN: u8, const MAX: u8>(key: Option<&SecretKey>) -> Endpoint {
    Endpoint::new(CLUSTER, key).with_protocols(|_| {
        let conversions = &CONVERSIONS[usize::from(MIN - 6)..usize::from(MAX - 6)];
        WireProtocol::new(VersionRange { min: MIN, max: MAX }, conversions)
    })
}

async fn start_listener<const MIN: u8, const MAX: u8>() -> (Endpoint, Listener, String, PublicKey) {
    let key = SecretKey::generate();
    let endpoint = create_endpoint::<MIN, MAX>(Some(&key));
    let listener = Listener::bind(&endpoint, "127.0.0.1:0").await.unwrap();
    let address = listener.local_address().to_string();
    (endpoint, listener, address, key.public_key())
}

#[tokio::test]
async fn newer_listener_converts_whole_and_fragmented_frames() {
    let (endpoint, mut listener, address, key) = start_listener::<6, 8>().await;
    let dialer = create_endpoint::<6, 6>(None);
    let (connection, (new_sender, mut new_receiver)) =
        tokio::join!(dialer.connect(&address, key, Purpose::Client), async {
            listener.accept().await.split(LIMITS)
        });
    assert_eq!(connection.as_ref().unwrap().get_version(), 6);
    let (old_sender, mut old_receiver) = connection.unwrap().split(LIMITS);
    for (byte_count, priority) in [(3, Immediate), (200_000, Bulk), (200_000, Bulk)] {
        let body = Bytes::from(vec![1; byte_count]);
        new_sender.send(vec![8, 7].into(), priority).unwrap();
        new_sender.send([&[8, 7], &body[..]].concat().into(), priority).unwrap();
        assert_eq!(old_receiver.receive().await.unwrap(), body);
        old_sender.send(body.clone(), priority).unwrap();
        assert_eq!(new_receiver.receive().await.unwrap(), [&[!8, !7], &body[..]].concat());
    }

    assert_eq!(endpoint.find_oldest_client_version(), Some(6));
    drop((new_sender, new_receiver));
    assert!(old_receiver.receive().await.is_err());
    assert_eq!(endpoint.find_oldest_client_version(), None);
}

#[tokio::test]
async fn connection_set_converts_to_the_newest_common_version() {
    let (endpoint, mut listener, address, key) = start_listener::<6, 8>().await;
    let dialer = create_endpoint::<6, 7>(None);
    let (sender, mut link) = Link::dial(&dialer, &address, key, Purpose::Client, LIMITS);
    sender.send(vec![!7, 1].into(), Immediate).unwrap();
    let mut set = ConnectionSet::new(&endpoint, LIMITS).unwrap();
    set.insert_connection(listener.accept().await, ()).unwrap();
    assert_eq!(endpoint.find_oldest_client_version(), Some(7));
    let mut frames = Vec::new();
    let serve = poll_fn(|context| {
        loop {
            set.poll_events(context, Instant::now()).unwrap();
            while let Some((key, ())) = set.pop_readable() {
                let mut frame_count = 0;
                let record_frame = |frame: &[u8]| {
                    frames.push(frame.to_vec());
                    frame_count += 1;
                    ControlFlow::Continue(())
                };
                set.read_frames(key, record_frame).unwrap();
                if frame_count > 0 {
                    set.queue_frame(key, &[8u8]);
                    set.queue_frame(key, &[8u8, 7, 2]);
                }
            }
            set.write_frames(Instant::now());
            std::task::ready!(set.poll_ready(context));
        }
    });
    let receive = async {
        assert!(matches!(link.receive().await, Some(LinkEvent::Connected)));
        link.receive().await
    };
    let event = tokio::select! { event = receive => event, event = serve => event };
    assert!(matches!(event, Some(LinkEvent::Frame(frame)) if frame[..] == [7, 2]));
    assert_eq!(frames, [[!8, !7, 1]]);
}

#[tokio::test]
async fn disjoint_versions_are_refused_with_the_side_to_upgrade() {
    let (_, mut listener, address, key) = start_listener::<6, 7>().await;
    let dialer = create_endpoint::<8, 9>(None);
    let error = tokio::select! {
        result = dialer.connect(&address, key, Purpose::Peer) => result.err().unwrap(),
        _ = listener.accept() => panic!("the listener accepted the connection"),
    };
    let expected = "the dialer has wire version 8-9 and the listener 6-7; upgrade the listener";
    assert!(error.to_string().ends_with(expected), "{error}");
}

/// See journal/bugs/wire-1-conversion-before-the-rate-limit.md.
#[tokio::test]
async fn conversions_for_one_peer_take_a_bounded_share_of_the_mesh_across_connections() {
    const CONVERSION_TIME: Duration = Duration::from_millis(20);
    const FRAME_COUNT: u32 = 10;
    const SLOW_CONVERSION: Conversion = Conversion {
        downgrade: |_, frame| Some(frame),
        upgrade: |_, frame| {
            std::thread::sleep(CONVERSION_TIME);
            Some(frame)
        },
    };
    let keys = [(); 4].map(|()| SecretKey::generate());
    let endpoint = Endpoint::new(CLUSTER, Some(&keys[0]))
        .with_protocols(|_| WireProtocol::new(VersionRange { min: 6, max: 7 }, &[SLOW_CONVERSION]));
    let mut listener = Listener::bind(&endpoint, "127.0.0.1:0").await.unwrap();
    let address = listener.local_address().to_string();
    let create_member = |key: &SecretKey| Member {
        key: key.public_key(),
        peer_address: address.clone(),
        client_address: address.clone(),
    };
    let members = keys.iter().map(create_member).collect();
    let membership = Membership { epoch: 0, first_height: Default::default(), members };
    let (mesh, mut receiver) = Mesh::new(&endpoint, ReplicaId(0), &membership, LIMITS);
    let (peer, started_at) = (create_endpoint::<6, 6>(Some(&keys[1])), Instant::now());
    for _ in 0..FRAME_COUNT {
        let (connection, ()) =
            tokio::join!(peer.connect(&address, keys[0].public_key(), Purpose::Peer), async {
                mesh.adopt_connection(listener.accept().await)
            });
        let (sender, _peer_receiver) = connection.unwrap().split(LIMITS);
        sender.send(vec![1].into(), Immediate).unwrap();
        assert_eq!(receiver.receive().await, (ReplicaId(1), vec![1].into()));
    }
    let (elapsed, min_elapsed) = (started_at.elapsed(), 5 * FRAME_COUNT * CONVERSION_TIME);
    assert!(
        elapsed >= min_elapsed,
        "the frames took {elapsed:?}; expected {min_elapsed:?} or more"
    );
}
