//! Tells the replicas which records they must protect for the [`selex_types::UnnamedArchiver`].

use std::future::ready;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use selex_types::{ArchivedRange, Query, QueryResponse, Sequence};

use crate::RemoteCluster;
use crate::error::Result;

/// What the replicas do for an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attachment {
    /// 2f + 1 replicas protect the records after it, also across a crash.
    Confirmed,
    /// They also protect the records after `sequence`, for another archive that ends before this one
    /// begins.
    WaitingForOtherArchive {
        sequence: Sequence,
    },
    Unconfirmed,
}

impl RemoteCluster {
    /// Tells the replicas that an archive has the records of `range`.
    pub async fn attach_archive(&self, range: ArchivedRange) -> Attachment {
        let quorums = self.get_quorums();
        let sequences = self.broadcast_range(Some(range)).filter_map(ready);
        let mut sequences: Vec<Sequence> = sequences.take(quorums.strong()).collect().await;
        if sequences.len() < quorums.strong() {
            return Attachment::Unconfirmed;
        }
        sequences.sort_unstable();
        match sequences[quorums.max_faults()] {
            sequence if sequence < range.base => Attachment::WaitingForOtherArchive { sequence },
            _ => Attachment::Confirmed,
        }
    }

    /// Tells the current members that no archiver will fetch further records. Returns whether 2f + 1
    /// have confirmed it.
    pub async fn detach_archive(&self) -> Result<bool> {
        // A verified checkpoint makes this connection follow the membership.
        self.use_checkpoint(Sequence(0), |_, _| async { Ok(()) }).await?;
        // A detachment is not repeated, so it waits for every replica that responds.
        let confirmations = self.broadcast_range(None).filter(|sequence| ready(sequence.is_none()));
        Ok(confirmations.count().await >= self.get_quorums().strong())
    }

    /// Returns the archiver's position on each replica that responds.
    fn broadcast_range(
        &self,
        range: Option<ArchivedRange>,
    ) -> impl Stream<Item = Option<Sequence>> {
        // The tasks outlive the stream, so that the query also reaches the slower replicas.
        let send_query = |replica| {
            let (cluster, query) = (self.clone(), Query::AcknowledgeArchive(range));
            tokio::spawn(async move { cluster.send_query(replica, query).await })
        };
        let responses: FuturesUnordered<_> =
            self.get_quorums().all().iter().map(send_query).collect();
        responses.filter_map(|response| {
            ready(match response {
                Ok(Some(QueryResponse::ArchiveAcknowledged(sequence))) => Some(sequence),
                _ => None,
            })
        })
    }
}
