//! Faulty replicas that send the blocks of a term on time, and delay their votes for them.

use std::time::Duration;

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Notarize, Proposal};
use commonware_consensus::types::{Epoch, Round, View};
use selex_types::ReplicaId;

use super::cluster::Cluster;
use super::millis;
use crate::BlockId;
use crate::block::BlockBody;
use crate::block_clock::{MAX_BLOCK_TIME_LAG, MIN_BLOCK_TIME_STEP};
use crate::engine::{Committee, TERM_LENGTH, VIEW_LOOKAHEAD, Vote};
use crate::wire::{self, Channel, Header, Message};

const LEADER: ReplicaId = ReplicaId(3);
/// The time between a call's last deadline and its timeout.
const TIMEOUT_MARGIN: Duration = millis(500);

/// A term of `LEADER`, whose blocks were all sent at its start.
struct Term {
    cluster: Cluster,
    first_view: u64,
    blocks: Vec<BlockId>,
}

impl Term {
    async fn start(replica_count: u8, link_delay: Duration) -> Self {
        let mut cluster = Cluster::start(replica_count, 1).await;
        cluster.is_loaded = false;
        cluster.links.lock().endpoints.iter_mut().for_each(|endpoint| endpoint.delay = link_delay);
        cluster.run_for(millis(20_000)).await;
        let precedes_term = |cluster: &Cluster| {
            let status = cluster.get_status(0);
            status.leader == Some(ReplicaId(2)) && status.view.is_multiple_of(TERM_LENGTH)
        };
        cluster.wait_until(millis(60_000), "the last view of replica 2", precedes_term).await;
        cluster.crash_instance(LEADER.index());
        let is_leading = |cluster: &Cluster| cluster.get_status(0).leader == Some(LEADER);
        cluster.wait_until(millis(1000), "the term of the faulty leader", is_leading).await;
        cluster.run_for(link_delay + millis(6)).await;

        let mut parent = cluster.world.lock().order.values().next_back().unwrap().0;
        let mut time = parent.time + millis(cluster.get_block_time_error_ms().unsigned_abs());
        let mut term = Self { first_view: cluster.get_status(0).view, cluster, blocks: Vec::new() };
        for _ in 0..TERM_LENGTH {
            time = time + MIN_BLOCK_TIME_STEP;
            let (height, payload) = (parent.height.next(), Bytes::new());
            let block = BlockBody { height, time, parent: parent.digest, payload };
            parent = block.to_id(block.compute_digest());
            term.blocks.push(parent);
            term.send_message(LEADER, term.cluster.list_running(), Message::Proposal(block));
        }
        term
    }

    fn send_message(&self, sender: ReplicaId, recipients: Vec<usize>, message: Message) {
        let frame = wire::encode_frame(Header::default(), &[message]);
        for index in recipients {
            self.cluster.get_handle(index).receive_message(sender, frame.clone());
        }
    }

    fn send_vote(&self, voter: ReplicaId, recipients: Vec<usize>, block_index: u64) {
        let config = self.cluster.create_config(voter.index(), Vec::new());
        let members = self.cluster.world.lock().memberships[0].members.clone();
        let keys: Vec<_> = members.iter().map(|member| member.key).collect();
        let committee = Committee::new(0, &keys).unwrap();
        let scheme = committee.create_scheme(config.cluster, Some(&config.key));
        let (view, block) = (self.first_view + block_index, self.blocks[block_index as usize]);
        let round = Round::new(Epoch::new(0), View::new(view));
        let proposal = Proposal::new(round, View::new(view - 1), block.digest.0.into());
        let bytes = Vote::Notarize(Notarize::sign(&scheme, proposal).unwrap()).encode();
        let message = Message::Engine { epoch: 0, channel: Channel::Vote, bytes };
        self.send_message(voter, recipients, message);
    }

    /// Sends one vote of `voter` per `interval`, and returns how many of the blocks become final.
    async fn release_votes(mut self, voter: ReplicaId, interval: Duration) -> u32 {
        for block_index in 0..TERM_LENGTH {
            // A silent leader would be skipped.
            let request = Message::ClockRequest { token: 0 };
            self.send_message(LEADER, self.cluster.list_running(), request);
            self.send_vote(voter, self.cluster.list_running(), block_index);
            self.cluster.run_for(interval).await;
        }
        self.cluster.run_for(millis(2000)).await;
        self.cluster.wait_for_recovery(millis(2000)).await;
        let order = &self.cluster.world.lock().order;
        let is_final =
            |block: &&BlockId| order.get(&block.height).is_some_and(|entry| entry.0 == **block);
        self.blocks.iter().filter(is_final).count() as u32
    }
}

#[tokio::test(start_paused = true)]
async fn leader_cannot_age_its_blocks_by_delaying_each_vote() {
    for (link_delay, interval, max_age) in [
        (Duration::ZERO, millis(150), TIMEOUT_MARGIN),
        (millis(50), millis(300), MAX_BLOCK_TIME_LAG),
    ] {
        let term = Term::start(4, link_delay).await;
        let block_count = term.release_votes(LEADER, link_delay.max(millis(20))).await;
        assert_eq!(u64::from(block_count), TERM_LENGTH, "a block with a timely vote is not final");
        let block_count = Term::start(4, link_delay).await.release_votes(LEADER, interval).await;
        let age = interval * (block_count - 1);
        assert!(age < max_age, "a block is final whose vote came {age:?} after its time");
    }
}

#[tokio::test(start_paused = true)]
async fn term_ends_if_two_faulty_replicas_delay_each_certificate() {
    let (mut term, voter, interval) =
        (Term::start(7, Duration::ZERO).await, ReplicaId(6), millis(150));
    term.cluster.crash_instance(voter.index());
    // With the leader's own vote, each block within the lookahead lacks one.
    (0..=VIEW_LOOKAHEAD).for_each(|block_index| term.send_vote(LEADER, vec![0, 1, 2], block_index));
    let block_count = term.release_votes(voter, interval).await;
    assert!((2..=3).contains(&block_count), "{block_count} delayed blocks are final");
}
