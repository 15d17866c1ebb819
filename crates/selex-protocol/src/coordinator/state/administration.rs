//! Validates and applies administrative commands.
//!
//! This is the only place that validates them. A command is final before it gets here, so whatever
//! is wrong with it must become its outcome, and a command that fails changes nothing.

use selex_types::limits::{
    MAX_CLIENT_COUNT, MAX_CLIENT_WEIGHT, MAX_TEXT_BYTES, MEMBERSHIP_ACTIVATION_DELAY,
};
use selex_types::{
    AdminCommand, ClientId, ClientProfile, ClientRecord, ControlState, Height, LogicVersion,
    Member, PublicKey, ReplicaId, Revision, Rules, Sequence, UNCHECKED_OWNERS_ERROR,
};

use super::Registry;

/// Applies a command that `caller` sent and the block at `height` ordered, or returns why not.
pub fn apply_admin_command(
    registry: &mut Registry,
    control: &mut ControlState,
    height: Height,
    sequence: Sequence,
    caller: ClientId,
    command: &AdminCommand,
) -> Result<(), String> {
    if !registry.get(caller).is_some_and(|record| record.profile.is_administrator) {
        return Err(format!("client {caller} is not an administrator"));
    }
    // A command of release 0.1 keeps the outcome that it had without these two checks.
    let is_unversioned = control.rules.logic_version == LogicVersion::UNVERSIONED;
    let check_key = |key: PublicKey| if is_unversioned { Ok(()) } else { key.validate() };
    match *command {
        AdminCommand::AddClient { client, .. }
            if control.rules.has_unchecked_owners && registry.get(client).is_none() =>
        {
            return Err(UNCHECKED_OWNERS_ERROR.into());
        }
        AdminCommand::ConfirmOwners => control.rules.has_unchecked_owners = false,
        AdminCommand::AddClient { client, ref profile }
        | AdminCommand::AddOwner { client, ref profile } => {
            check_key(profile.key)?;
            add_client(registry, client, profile, control.rules.revision)?;
        }
        AdminCommand::RevokeClient { client } if client == caller => {
            return Err("an administrator cannot revoke itself; use another one".into());
        }
        AdminCommand::RevokeClient { client } => {
            require_client(registry, client)?.is_revoked = true
        }
        AdminCommand::RekeyClient { client, .. }
            if control.rules.revision.protects_revoked_keys()
                && registry.get(client).is_some_and(|record| record.is_revoked) =>
        {
            return Err(format!(
                "client {client} is revoked; to give it access again with the new key, add --reinstate"
            ));
        }
        AdminCommand::RekeyClient { client, key }
        | AdminCommand::ReinstateClient { client, key } => {
            check_key(key)?;
            require_client(registry, client)?.replace_keys(key);
        }
        AdminCommand::AddClientKey { client, key } => {
            check_key(key.key)?;
            require_client(registry, client)?.add_key(key)?;
            if key.is_read_only {
                registry.add_read_only_key_owner(client);
            }
        }
        AdminCommand::RemoveClientKey { client, key } => {
            require_client(registry, client)?.remove_key(key)?
        }
        AdminCommand::UpdateClient { client, roles, weight, object_quota } => {
            weight.map_or(Ok(()), check_weight)?;
            let profile = &mut require_client(registry, client)?.profile;
            profile.roles = roles.unwrap_or(profile.roles);
            profile.weight = weight.unwrap_or(profile.weight);
            profile.object_quota = object_quota.unwrap_or(profile.object_quota);
        }
        AdminCommand::ReplaceReplica { ref member, .. }
        | AdminCommand::ReplaceReplicaInEpoch { ref member, .. }
        | AdminCommand::ForceReplaceReplica { ref member, .. }
            if has_unknown_retired_keys(control) =>
        {
            return Err(format!(
                "key {} may be a former member's, since a release before 0.4 replaced a replica without \
                 recording its key; generate a new key, and add --confirm-new-key",
                member.key
            ));
        }
        AdminCommand::ReplaceReplica { replica, ref member } => {
            if !is_unversioned {
                check_fault_tolerance(control, replica)?;
            }
            schedule_replacement(control, height, replica, member)?;
        }
        AdminCommand::ReplaceReplicaInEpoch { replica, ref member, epoch }
        | AdminCommand::ReplaceReplicaWithNewKey { replica, ref member, epoch: Some(epoch) } => {
            let current = control.membership.epoch;
            if epoch != current {
                return Err(format!(
                    "the replicas' health was checked in epoch {epoch}, but another replacement has started epoch {current}"
                ));
            }
            check_fault_tolerance(control, replica)?;
            schedule_replacement(control, height, replica, member)?;
        }
        AdminCommand::ForceReplaceReplica { replica, ref member }
        | AdminCommand::ReplaceReplicaWithNewKey { replica, ref member, epoch: None } => {
            schedule_replacement(control, height, replica, member)?;
        }
        // The request tracker acts on it. No checkpoint covers it without the request's outcome.
        AdminCommand::AbortRequest { .. } => {}
        AdminCommand::ExcludeFromAbort { replicas, .. } => {
            let quorums = control.membership.quorums();
            let limit = quorums.max_faults();
            if replicas.len() > limit || !replicas.difference(quorums.all()).is_empty() {
                return Err(format!(
                    "cannot abort without replicas {replicas:?}; expected at most {limit} members"
                ));
            }
        }
        AdminCommand::CompactTableNode { .. } => {}
        AdminCommand::ResolveEarlierCalls => control.rules.are_earlier_calls_resolved = true,
        AdminCommand::StageDataset { ref name, content } => {
            control.rules.datasets.stage_version(name, content)?
        }
        AdminCommand::ActivateDataset { ref name, version, ref statements } => {
            let signers = selex_types::DatasetStatement::find_signers(
                statements,
                version,
                &control.membership,
            );
            let (count, required) = (signers.len(), control.membership.quorums().strong());
            if count < required {
                return Err(format!(
                    "{count} members state that they have stored version {} of dataset {name}, and \
                     {required} are required; repeat the upload",
                    version.number
                ));
            }
            check_former_versions(&control.rules, name)?;
            control.rules.datasets.activate_version(name, version, sequence)?
        }
        AdminCommand::RemoveDataset { ref name } => {
            check_former_versions(&control.rules, name)?;
            control.rules.datasets.remove_dataset(name, sequence)?
        }
        AdminCommand::AcknowledgeArchive(_) | AdminCommand::DetachArchiver { .. }
            if !control.rules.revision.has_archiver_table() =>
        {
            return Err("the command needs revision 5; run `selex upgrade activate 5`".into());
        }
        AdminCommand::AcknowledgeArchive(ref acknowledgement) => {
            let Rules { archivers, datasets, .. } = &mut control.rules;
            archivers.apply_acknowledgement(acknowledgement, sequence, datasets)?
        }
        AdminCommand::DetachArchiver { archiver } => {
            control.rules.archivers.detach_archiver(archiver)?
        }
        AdminCommand::SetRevision { revision } => control.rules.activate_revision(revision)?,
        AdminCommand::SetLogicVersion { version } => {
            let current = control.rules.logic_version;
            if version < current {
                return Err(format!(
                    "logic version {current} is in force, and version {version} may not understand \
                     what it wrote; release the earlier rules as a newer version"
                ));
            }
            control.rules.logic_version = version;
        }
    }
    registry.index_administrators();
    Ok(())
}

/// Fails if removing the active version of `name` unlists a former one that an archiver needs, which a
/// replica would then not fetch after the loss of its disk.
fn check_former_versions(rules: &Rules, name: &str) -> Result<(), String> {
    match (rules.datasets.find_displaced_version(name), rules.archivers.find_slowest()) {
        (Some((_, removed_at)), Some(slowest)) if slowest.archived_sequence < removed_at => {
            Err(format!(
                "archiver {} lacks {} former versions of datasets, the limit; let it catch up, or \
                 detach it",
                slowest.id,
                rules.datasets.former_versions.len()
            ))
        }
        _ => Ok(()),
    }
}

fn require_client(registry: &mut Registry, client: ClientId) -> Result<&mut ClientRecord, String> {
    registry.get_mut(client).ok_or_else(|| format!("client {client} is not registered"))
}

fn add_client(
    registry: &mut Registry,
    client: ClientId,
    profile: &ClientProfile,
    revision: Revision,
) -> Result<(), String> {
    if registry.get(client).is_some() {
        return Err(format!("client {client} is already registered"));
    }
    if registry.get_client_count() >= MAX_CLIENT_COUNT {
        return Err(format!("the registry has its limit of {MAX_CLIENT_COUNT} clients"));
    }
    check_weight(profile.weight)?;
    let byte_count = profile.name.len();
    if byte_count > MAX_TEXT_BYTES {
        return Err(format!("the name has {byte_count} bytes; the limit is {MAX_TEXT_BYTES}"));
    }
    if revision.has_unique_client_names() && registry.has_name(&profile.name) {
        return Err(format!("another client has the name {:?}; choose a new one", profile.name));
    }
    registry.insert(client, ClientRecord::new(profile.clone()));
    Ok(())
}

fn check_weight(weight: u16) -> Result<(), String> {
    if !(1..=MAX_CLIENT_WEIGHT).contains(&weight) {
        return Err(format!("weight {weight} is not from 1 to {MAX_CLIENT_WEIGHT}"));
    }
    Ok(())
}

/// Each epoch retires one key, which only [`Revision::R3`] and later record.
fn has_unknown_retired_keys(control: &ControlState) -> bool {
    control.rules.revision.protects_revoked_keys()
        && control.membership.epoch > control.retired_keys.len() as u64
}

/// A new member has no state, so it counts as faulty until it is repaired.
fn check_fault_tolerance(control: &ControlState, replica: ReplicaId) -> Result<(), String> {
    let quorums = control.membership.quorums();
    let others: Vec<u8> = control
        .get_demoted()
        .iter()
        .filter(|&other| other != replica)
        .map(|other| other.0)
        .collect();
    if others.len() >= quorums.max_faults() {
        return Err(format!(
            "replicas {others:?} are faulty, so replacing replica {replica} would exceed the \
             tolerated faults; repair or replace those first, or force the replacement"
        ));
    }
    Ok(())
}

fn schedule_replacement(
    control: &mut ControlState,
    height: Height,
    replica: ReplicaId,
    member: &Member,
) -> Result<(), String> {
    if let Some(next) = &control.next_membership {
        return Err(format!("an earlier replacement takes effect at height {}", next.first_height));
    }
    if let Some(owner) = control.membership.find_replica(member.key) {
        return Err(format!("key {} already belongs to replica {owner}", member.key));
    }
    if control.retired_keys.contains(&member.key) {
        return Err(format!(
            "key {} belongs to a former member; give replica {replica} a new key",
            member.key
        ));
    }
    let mut next = control.membership.clone();
    let slot = next.members.get_mut(replica.index());
    *slot.ok_or_else(|| format!("the cluster has no replica {replica}"))? = member.clone();
    next.validate()?;
    next.epoch += 1;
    next.first_height = Height(height.0 + MEMBERSHIP_ACTIVATION_DELAY);
    control.next_membership = Some(next);
    Ok(())
}

#[cfg(test)]
mod tests;
