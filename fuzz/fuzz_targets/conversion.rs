//! The conversion of frames between wire versions 6 and 7.

#![no_main]

#[path = "../../crates/selex-transport/src/conversion/version_7.rs"]
mod version_7;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use selex_fuzz::decode_canonical;
use selex_transport::{Conversion, FrameOrigin, Purpose};
use selex_types::since_wire_7::decode_version_6;
use selex_types::{
    ClientMessage, FetchMessage, PeerMessage, ServerMessage, WorkerCommand, WorkerEvent, decode,
    encode,
};

/// Panics unless a frame of `tag` and an `M` stays valid in both directions, and loses fields only once.
fn check_conversion<M: BorshSerialize + BorshDeserialize>(
    conversion: Conversion,
    origin: FrameOrigin,
    tag: &[u8],
    bytes: &[u8],
) {
    let downgrade = |frame| (conversion.downgrade)(origin, frame);
    let upgrade = |frame| (conversion.upgrade)(origin, frame);
    let create_frame = |body: &[u8]| Bytes::from([tag, body].concat());
    let upgraded = upgrade(create_frame(bytes)).unwrap();
    assert!(decode_version_6::<M>(bytes).is_err() || decode::<M>(&upgraded[tag.len()..]).is_ok());
    downgrade(create_frame(bytes));

    let Some(message) = decode_canonical::<M>(bytes) else { return };
    let Some(old_frame) = downgrade(create_frame(&encode(&message))) else { return };
    decode_version_6::<M>(&old_frame[tag.len()..]).unwrap();
    let new_frame = upgrade(old_frame.clone()).unwrap();
    decode::<M>(&new_frame[tag.len()..]).unwrap();
    assert_eq!(downgrade(new_frame), Some(old_frame));
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    use version_7::{CLIENT, PEER, WORKER};
    let Some((selector, bytes)) = bytes.split_first() else { return };
    let (check, conversion, purpose, is_from_dialer, tag): (fn(_, _, _, _), _, _, _, &[u8]) =
        match selector % 6 {
            0 => (check_conversion::<ClientMessage>, CLIENT, Purpose::Client, true, &[]),
            1 => (check_conversion::<ServerMessage>, CLIENT, Purpose::Client, false, &[]),
            2 => (check_conversion::<PeerMessage>, PEER, Purpose::Peer, true, &[1]),
            3 => (check_conversion::<FetchMessage>, PEER, Purpose::Fetch, false, &[]),
            4 => (check_conversion::<Vec<WorkerEvent>>, WORKER, Purpose::Worker, true, &[]),
            _ => (check_conversion::<Vec<WorkerCommand>>, WORKER, Purpose::Worker, false, &[]),
        };
    check(conversion, FrameOrigin { purpose, is_from_dialer }, tag, bytes);
});
