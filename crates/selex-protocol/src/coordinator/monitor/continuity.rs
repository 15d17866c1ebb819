//! Detects that this process may have been restored from a snapshot of its memory and disks.
//!
//! Such a process has forgotten its later claims without a start. But it cannot continue a connection
//! that was used after the snapshot. So there was no rollback for as long as f + 1 peers have echoed
//! heartbeats on connections that overlap in time.

use std::collections::BTreeMap;

use selex_types::{LocalTime, Quorums, ReplicaId};

struct Connection {
    /// When it opened, until older connections have outlasted that time or a recovery has started.
    unconfirmed_since: Option<LocalTime>,
    /// When the last heartbeat that the peer has echoed on this connection was sent.
    echoed_at: LocalTime,
}

#[derive(Default)]
pub(super) struct ContinuityMonitor {
    /// Each peer's latest connection.
    connections: BTreeMap<ReplicaId, Connection>,
}

impl ContinuityMonitor {
    /// Returns whether f + 1 connections may now be from after a rollback. With fewer, status does not
    /// show the replica as healthy. The caller restarts the recovery, which covers those connections.
    pub fn record_connection(&mut self, quorums: Quorums, peer: ReplicaId, now: LocalTime) -> bool {
        let connection = Connection { unconfirmed_since: Some(now), echoed_at: LocalTime(0) };
        self.connections.insert(peer, connection);
        let connections = self.connections.values();
        let unconfirmed_count = connections.filter(|it| it.unconfirmed_since.is_some()).count();
        if unconfirmed_count < quorums.weak() {
            return false;
        }
        self.connections.values_mut().for_each(|connection| connection.unconfirmed_since = None);
        true
    }

    /// Records that `peer` has received this process's heartbeat of `echoed_at`.
    pub fn record_echo(&mut self, quorums: Quorums, peer: ReplicaId, echoed_at: LocalTime) {
        self.connections.entry(peer).and_modify(|connection| connection.echoed_at = echoed_at);
        let confirmed = self.connections.values().filter(|it| it.unconfirmed_since.is_none());
        let mut echo_times: Vec<_> = confirmed.map(|connection| connection.echoed_at).collect();
        echo_times.sort_unstable();
        let Some(continuous_until) = echo_times.into_iter().nth_back(quorums.max_faults()) else {
            return;
        };
        for connection in self.connections.values_mut() {
            connection.unconfirmed_since.take_if(|opened_at| *opened_at < continuous_until);
        }
    }
}
