//! Lists and detaches the archivers for which the replicas keep records.

use anyhow::{Context, bail, ensure};
use selex_client::ClusterStatus;
use selex_types::{AdminCommand, ArchiverId};

use crate::connection::AdministratorArguments;
use crate::outcome::record_admin_result;

/// Stands for the identifier of an archiver that attached before revision 5.
pub const UNNAMED: &str = selex_client::UNNAMED_ARCHIVER;

#[derive(Clone, Copy)]
pub enum ArchiverName {
    Unnamed,
    Id(ArchiverId),
}

impl std::str::FromStr for ArchiverName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            UNNAMED => Ok(Self::Unnamed),
            _ => text.parse().map(Self::Id).map_err(|_| {
                format!("expected 16 hexadecimal digits or `{UNNAMED}`, as `selex status` prints")
            }),
        }
    }
}

/// Detaches the archiver `name`, or without one, the only archiver.
pub async fn detach_archiver(
    administrator: &AdministratorArguments,
    name: Option<ArchiverName>,
) -> anyhow::Result<()> {
    let (connection, identity) = administrator.connect_as_caller()?;
    let name = match name {
        Some(name) => name,
        None => find_only_archiver(&connection.fetch_status().await)?,
    };
    match name {
        ArchiverName::Id(archiver) => {
            let request = identity.prepare_admin_request(AdminCommand::DetachArchiver { archiver });
            let result =
                connection.client.send_request(&request, administrator.get_timeout()).await;
            record_admin_result(result)
                .with_context(|| format!("cannot detach archiver {archiver}"))?;
            println!("The replicas no longer protect records for archiver {archiver}.");
        }
        ArchiverName::Unnamed => {
            ensure!(
                administrator.connect()?.detach_archive().await?,
                "fewer than 2f + 1 replicas confirmed; check the key, and the archivers in `selex status`"
            );
            println!(
                "The replicas no longer protect records for an archiver without an identifier."
            );
        }
    }
    Ok(())
}

fn find_only_archiver(status: &ClusterStatus) -> anyhow::Result<ArchiverName> {
    ensure!(
        status.applied_sequence.is_some(),
        "fewer than f + 1 replicas answer; check the cluster"
    );
    match (&status.archivers[..], status.unnamed_archived_sequence) {
        // Replicas of release 0.5 do not report the unnamed one as such.
        ([], _) => Ok(ArchiverName::Unnamed),
        ([entry], None) => Ok(ArchiverName::Id(entry.id)),
        _ => bail!(
            "several archivers are attached; name one after --detach\n{}",
            Vec::from_iter(status.list_archiver_notices().filter_map(|it| it.text)).join("\n")
        ),
    }
}
