//! Building the frames that leave this replica.

use std::time::Instant;

use selex_types::ReplicaSet;

use super::{Action, Node};
use crate::engine::Engine;
use crate::fetcher::Fetch;
use crate::wire::{self, Header, Message};

impl Node {
    pub(super) fn create_header(&self) -> Header {
        let mut suspects = self.pacemaker.suspicion.get_suspects();
        if !self.may_sign() || self.chain.is_behind() || self.is_draining {
            suspects.insert(self.config.replica);
        }
        Header {
            position: self.engine.as_ref().map(Engine::get_position).unwrap_or_default(),
            suspects,
            is_abandoning: self.pacemaker.is_abandoning(self.now),
            is_rejoining: !self.rejoin.is_complete(),
            unreliable_entries: self.batches.list_unreliable_entries(self.now),
        }
    }

    /// Sends released engine outputs, block requests, and this replica's header if it is due.
    pub(super) fn send_due_frames(&mut self) {
        let certificate_delay = self.pacemaker.get_retry_interval() / 2;
        while let Some((recipients, messages)) =
            self.outbox.release_frame(self.peers, &self.log, certificate_delay, self.now)
        {
            self.send_messages(recipients, messages);
        }
        self.outbox.remove_votes_before(self.pacemaker.get_first_open_position());
        if self.get_vote_repeat_deadline().is_some_and(|deadline| deadline <= self.now) {
            let votes = self.outbox.repeat_votes(self.now);
            self.send_messages(self.peers, votes);
        }
        self.fetches.extend(self.chain.list_fetches());
        let (suspects, timeout) =
            (self.pacemaker.suspicion.get_suspects(), self.pacemaker.get_timeout());
        let requests =
            self.fetcher.update_requests(&self.fetches, self.peers, suspects, timeout, self.now);
        for (peer, Fetch { digest, block_count }) in requests {
            let request = Message::BlockRequest { digest, block_count };
            self.send_messages(ReplicaSet::single(peer), vec![request]);
        }
        if self.get_announcement_deadline().is_some_and(|deadline| deadline <= self.now) {
            let certificates = self.outbox.take_unsent_certificates();
            self.send_messages(self.peers, certificates);
        }
    }

    pub(super) fn get_vote_repeat_deadline(&self) -> Option<Instant> {
        let voted_at = self.outbox.get_voted_at().filter(|_| !self.pacemaker.has_nullified())?;
        Some(voted_at + self.pacemaker.get_retry_interval())
    }

    /// Returns when the header and the unsent certificates need a frame of their own, because no
    /// vote has carried them.
    pub(super) fn get_announcement_deadline(&self) -> Option<Instant> {
        let (header, (announced, announced_at)) = (self.create_header(), self.announcement);
        let has_urgent_change = if header.is_abandoning {
            (header.position, true) != (announced.position, announced.is_abandoning)
        } else {
            header.suspects.difference(announced.suspects).contains(self.pacemaker.get_leader())
        };
        if has_urgent_change && !self.outbox.has_held_output() {
            return Some(self.now);
        }
        let waiting_since =
            [self.outbox.get_unsent_since(), header.is_abandoning.then_some(announced_at)];
        let retry_interval = self.pacemaker.get_retry_interval();
        let heartbeat_interval =
            self.pacemaker.get_heartbeat_interval().filter(|_| self.may_sign());
        let retries = waiting_since.into_iter().flatten().map(|since| since + retry_interval);
        retries.chain(heartbeat_interval.map(|interval| announced_at + interval)).min()
    }

    pub(super) fn send_messages(&mut self, recipients: ReplicaSet, messages: Vec<Message>) {
        let header = self.create_header();
        if recipients == self.peers {
            self.announcement = (header, self.now);
        }
        let mut emit = |(recipients, messages): (ReplicaSet, Vec<Message>)| {
            if !recipients.is_empty() {
                let frame = wire::encode_frame(header, &messages);
                self.actions.push(Action::Send(recipients, frame));
            }
        };
        match self.equivocator.as_mut().zip(self.engine.as_ref()) {
            Some((equivocator, engine)) => {
                let frames = equivocator.split_frame(engine.get_scheme(), recipients, messages);
                frames.into_iter().for_each(emit);
            }
            None => emit((recipients, messages)),
        }
    }
}
