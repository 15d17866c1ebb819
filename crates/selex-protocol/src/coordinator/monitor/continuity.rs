//! Detects that this process may have been restored from a snapshot of its memory and disks.
//!
//! Such a process has forgotten its later claims without a start. But it cannot continue a connection
//! that was used after the snapshot. So there was no rollback for as long as f + 1 peers have echoed
//! heartbeats on connections that overlap in time.

use std::collections::BTreeMap;

use selex_types::{LocalTime, ReplicaId};

use crate::coordinator::Context;

struct Connection {
    /// When it opened, until older connections have outlasted that time or a recovery has started.
    unconfirmed_since: Option<LocalTime>,
    /// When the last heartbeat that the peer has echoed on this connection was sent.
    echoed_at: LocalTime,
    /// When that echo arrived, or else when the connection opened.
    received_at: LocalTime,
}

#[derive(Default)]
pub(super) struct ContinuityMonitor {
    /// Each peer's latest connection.
    connections: BTreeMap<ReplicaId, Connection>,
}

impl ContinuityMonitor {
    pub fn record_connection(&mut self, peer: ReplicaId, now: LocalTime) {
        let connection =
            Connection { unconfirmed_since: Some(now), echoed_at: LocalTime(0), received_at: now };
        self.connections.insert(peer, connection);
    }

    /// Records that `peer` has received this process's heartbeat of `echoed_at`.
    pub fn record_echo(&mut self, context: &Context, peer: ReplicaId, echoed_at: LocalTime) {
        let Some(connection) = self.connections.get_mut(&peer) else { return };
        (connection.echoed_at, connection.received_at) = (echoed_at, context.now);
        let mut echo_times: Vec<_> = self.iter_confirmed().map(|it| it.echoed_at).collect();
        echo_times.sort_unstable();
        let continuous_until = echo_times.into_iter().nth_back(context.quorums.max_faults());
        for connection in self.connections.values_mut() {
            connection.unconfirmed_since.take_if(|opened_at| Some(*opened_at) < continuous_until);
        }
    }

    /// Returns whether f + 1 connections may be from after a rollback, or too few older ones are left to
    /// confirm one. The caller then restarts the recovery, which covers all present connections.
    pub fn detect_rollback(&mut self, context: &Context) -> bool {
        let is_live = |connection: &&Connection| {
            context.now < connection.received_at + context.config.tuning.suspicion_silence
        };
        let live_count = self.iter_confirmed().filter(is_live).count();
        let unconfirmed_count = self.connections.len() - self.iter_confirmed().count();
        let quorum = context.quorums.weak();
        if unconfirmed_count == 0 || (unconfirmed_count < quorum && live_count >= quorum) {
            return false;
        }
        self.connections.values_mut().for_each(|connection| connection.unconfirmed_since = None);
        true
    }

    fn iter_confirmed(&self) -> impl Iterator<Item = &Connection> {
        self.connections.values().filter(|connection| connection.unconfirmed_since.is_none())
    }
}
