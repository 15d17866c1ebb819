//! Finds the unregistered identifiers for which an earlier release created objects.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, bail};
use selex_client::{Accepted, CallError, Rejection};
use selex_operations::{CheckpointReader, RemoteCluster};
use selex_types::{ClientId, Failure, Sequence, UNCHECKED_OWNERS_ERROR};

use crate::Application;
use crate::application::ReadOwner;
use crate::objects::read_ordinary_objects;

/// Returns the sequence number of a registration that was refused until the sender calls [`check_owners`].
pub(super) fn find_refusal_sequence(result: &Result<Accepted, CallError>) -> Option<Sequence> {
    match result {
        Err(CallError::Rejected(Rejection::Failed {
            sequence,
            failure: Failure::Admin(cause),
        })) if cause == UNCHECKED_OWNERS_ERROR => Some(*sequence),
        _ => None,
    }
}

/// Fails if `new_client` owns an object. Returns whether every owner is registered. No request from
/// `sequence` on can name an unregistered one, so the result stays true.
pub(super) async fn check_owners<A: Application>(
    cluster: &RemoteCluster,
    sequence: Sequence,
    new_client: ClientId,
) -> anyhow::Result<bool> {
    let Some(read_owner) = A::READ_OWNER else { return Ok(true) };
    let noun = A::OBJECT_NOUN;
    eprintln!(
        "Reading each {noun}, since an earlier release may have left one without a registered owner."
    );
    let object_counts = count_unregistered_objects(cluster, sequence, read_owner).await.with_context(|| {
        format!("cannot check whether identifier {new_client} owns a {noun}; try again, or add --adopt")
    })?;
    if let Some(count) = object_counts.get(&new_client) {
        bail!(
            "identifier {new_client} already owns {count} {noun}(s); choose \
             another identifier, or add --adopt to give them to this client"
        );
    }
    for (owner, count) in &object_counts {
        eprintln!(
            "warning: the unregistered identifier {owner} owns {count} {noun}(s); each `client add` \
             repeats this check until `client add {owner} --adopt` registers it"
        );
    }
    Ok(object_counts.is_empty())
}

/// Returns the number of objects of each unregistered owner, at a checkpoint that includes `sequence`.
async fn count_unregistered_objects(
    cluster: &RemoteCluster,
    sequence: Sequence,
    read_owner: ReadOwner,
) -> anyhow::Result<BTreeMap<ClientId, u64>> {
    let reader = CheckpointReader::open(cluster, sequence).await?;
    let snapshot = &reader.checkpoint().snapshot;
    let tables = snapshot.decode_client_tables()?;
    let registered: HashSet<_> = tables.iter().flat_map(|table| table.keys()).collect();
    let mut object_counts = BTreeMap::new();
    read_ordinary_objects(&reader, |id, object| {
        let owner = read_owner(id, object).map_err(anyhow::Error::msg)?;
        if !registered.contains(&owner) {
            *object_counts.entry(owner).or_default() += 1;
        }
        Ok(())
    })
    .await?;
    Ok(object_counts)
}
