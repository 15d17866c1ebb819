//! Property tests. The seed is fixed; set `PROPTEST_RNG_SEED` to explore other cases.

mod allocation;
mod certificate;
mod decoding;
mod history;
mod object;
mod placement;
mod proof;
mod snapshot;

use selex_testing::create_config;
use selex_types::{ClusterId, Height, Member, Membership, SecretKey};

const CLUSTER: ClusterId = ClusterId([7; 16]);

fn create_key(replica: u8) -> SecretKey {
    SecretKey::from_seed([replica; 32])
}

fn create_membership(replica_count: u8) -> Membership {
    let create_member = |replica| Member {
        key: create_key(replica).public_key(),
        peer_address: format!("replica{replica}:1"),
        client_address: format!("replica{replica}:2"),
    };
    let members = (0..replica_count).map(create_member).collect();
    Membership { epoch: 0, first_height: Height(1), members }
}
