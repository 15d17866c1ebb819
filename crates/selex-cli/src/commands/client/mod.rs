//! `selex client`: lists the client registry, and changes it through the order.

mod list;
mod owners;

use std::path::PathBuf;

use anyhow::Context;
use selex_client::{Accepted, CallError};
use selex_config::{ADMINISTRATOR_NAME, ClientKey, check_client_name};
use selex_operations::RemoteCluster;
use selex_types::{
    AdditionalKey, AdminCommand, ClientId, ClientReference, KeyRoles, PublicKey, SecretKey,
};

use super::keygen::check_key_file_absent;
use crate::connection::{CallerArguments, ClusterArgument};
use crate::outcome::{convert_admin_error, record_admin_result};
use crate::runtime::block_on;
use crate::{Application, ClientTemplate};

/// Without --as or --key-file, it calls as `administrator`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print every client with its roles, weight and quota
    List(list::Arguments),
    /// Print a client's keys with their roles
    Keys {
        /// The client's identifier or name, or id:N
        client: String,
        #[command(flatten)]
        arguments: list::Arguments,
    },
    #[command(flatten)]
    Change(Change),
}

#[derive(clap::Subcommand)]
enum Change {
    /// Register a client
    Add {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        key: NewKey,
        #[command(flatten)]
        profile: ProfileArguments,
        /// Give the client whatever an earlier release created for its unregistered identifier
        #[arg(long)]
        adopt: bool,
    },
    /// Change a client's roles, weight or quota
    Update {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        update: UpdateArguments,
    },
    /// Refuse all further requests of a client
    Revoke {
        #[command(flatten)]
        target: Target,
    },
    /// Give a client one more key, which works beside its others
    AddKey {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        key: NewKey,
        /// Limit the key to these of the client's roles, separated by commas. Restrictions of the
        /// client apply too [default: all that the client has]
        #[arg(long, value_delimiter = ',')]
        roles: Option<Vec<String>>,
        /// Refuse every write with this key
        #[arg(long)]
        read_only: bool,
    },
    /// Refuse all further requests with one key of a client
    RemoveKey {
        #[command(flatten)]
        target: Target,
        /// The key, as `client keys` prints it
        #[arg(long, value_name = "HEX")]
        public_key: PublicKey,
    },
    /// Replace all keys of a client by one
    Rekey {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        key: NewKey,
        /// Also lift its revocation
        #[arg(long)]
        reinstate: bool,
    },
}

#[derive(clap::Args)]
struct Target {
    /// The client's identifier, the name of a registered one, or id:N
    client: String,
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    caller: CallerArguments,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct NewKey {
    /// The public key that the client got from `selex keygen --client ID`
    #[arg(long, value_name = "HEX")]
    public_key: Option<PublicKey>,
    /// Generate a key, and write it to this new file
    #[arg(long, value_name = "FILE")]
    new_key_file: Option<PathBuf>,
}

#[derive(clap::Args)]
struct ProfileArguments {
    /// The client's name [default: ROLE-ID, with the service's first role]
    #[arg(long = "name", value_name = "NAME")]
    client_name: Option<String>,
    /// The service's roles, separated by commas [default: its first]
    #[arg(long, value_delimiter = ',')]
    roles: Option<Vec<String>>,
    /// Let the client change the registry and the membership, and read all state
    #[arg(long)]
    administrator: bool,
    /// The client's share under overload [default: 1]
    #[arg(long)]
    weight: Option<u16>,
    /// How many objects the client may create [default: 10000]
    #[arg(long, value_name = "COUNT")]
    object_quota: Option<u64>,
}

#[derive(clap::Args)]
#[group(required = true)]
struct UpdateArguments {
    /// All its roles from now on, separated by commas
    #[arg(long, value_delimiter = ',')]
    roles: Option<Vec<String>>,
    /// Its share under overload
    #[arg(long)]
    weight: Option<u16>,
    /// How many objects it may create
    #[arg(long, value_name = "COUNT")]
    object_quota: Option<u64>,
}

fn parse_roles<A: Application>(names: &[String]) -> anyhow::Result<u32> {
    names.iter().filter(|name| !name.is_empty()).try_fold(0, |roles, name| {
        let known = Vec::from_iter(A::ROLES.iter().map(|(name, _)| name));
        let role = A::ROLES.iter().find(|(known, _)| known == name);
        Ok(roles
            | role.with_context(|| format!("--roles has {name:?}; expected one of {known:?}"))?.1)
    })
}

impl ProfileArguments {
    fn create_template<A: Application>(self, id: ClientId) -> anyhow::Result<ClientTemplate> {
        let (role_name, role) = A::ROLES.first().copied().unwrap_or(("client", 0));
        let name = self.client_name.unwrap_or_else(|| format!("{role_name}-{id}"));
        let roles = self.roles.as_deref().map_or(Ok(role), parse_roles::<A>)?;
        let default = ClientTemplate::new(id, name, roles);
        Ok(ClientTemplate {
            is_administrator: self.administrator,
            weight: self.weight.unwrap_or(default.weight),
            object_quota: self.object_quota.unwrap_or(default.object_quota),
            ..default
        })
    }
}

impl NewKey {
    /// Submits the command for the new key. A generated key is saved first, because the command may
    /// take effect even if this process does not learn it, and is deleted if it is rejected, or if
    /// `submit` fails without having sent it.
    async fn submit_command(
        self,
        id: ClientId,
        submit: impl AsyncFnOnce(PublicKey) -> anyhow::Result<Result<Accepted, CallError>>,
    ) -> anyhow::Result<()> {
        let key = match &self.new_key_file {
            Some(path) => {
                check_key_file_absent(path)?;
                let key = ClientKey { client: id, key: SecretKey::generate() };
                key.save(path).map(|()| key.key.public_key())?
            }
            None => self.public_key.context("--public-key or --new-key-file is required")?,
        };
        let result = submit(key).await;
        if let (Some(path), Err(_) | Ok(Err(CallError::Rejected(_)))) =
            (&self.new_key_file, &result)
        {
            std::fs::remove_file(path)?;
        }
        let sequence = result?.map_err(convert_admin_error)?.sequence;
        println!("Client {id} has the key {key} from sequence {sequence} on.");
        Ok(())
    }
}

pub fn run_command<A: Application>(Arguments { action }: Arguments) -> anyhow::Result<()> {
    match action {
        Action::List(arguments) => block_on(list::list_clients::<A>(arguments)),
        Action::Keys { client, arguments } => block_on(list::list_keys::<A>(client, arguments)),
        Action::Change(change) => block_on(change_registry::<A>(change)),
    }
}

async fn change_registry<A: Application>(change: Change) -> anyhow::Result<()> {
    let (Change::Add { target, .. }
    | Change::Update { target, .. }
    | Change::Revoke { target }
    | Change::AddKey { target, .. }
    | Change::RemoveKey { target, .. }
    | Change::Rekey { target, .. }) = &change;
    let directory = target.cluster.get_directory();
    let (connection, identity) = target.caller.connect(directory, ADMINISTRATOR_NAME)?;
    let (client, timeout) = (&connection.client, target.caller.get_timeout());
    let administrator_key = target.caller.load_key(&connection.directory, ADMINISTRATOR_NAME)?.key;
    let connect_remote =
        || RemoteCluster::connect(&connection.cluster, &administrator_key).with_timeout(timeout);
    let id = match (ClientReference::parse(&target.client), &change) {
        (ClientReference::Identifier(id), _)
        | (ClientReference::Number(id), Change::Add { .. }) => id,
        (_, Change::Add { .. }) => {
            anyhow::bail!("{} is not an identifier; pass a number, and --name", target.client)
        }
        // A revocation by number must not wait for a checkpoint without need.
        (ClientReference::Number(id), _)
            if list::are_numbers_unambiguous(client, timeout).await =>
        {
            id
        }
        _ => {
            let sequence = client.order_barrier(&identity, timeout).await;
            let sequence = sequence.context("the cluster did not confirm its latest request")?;
            let clients = list::fetch_clients(&connect_remote(), sequence).await;
            let clients =
                clients.context("cannot look up the client's name; write id:N instead")?;
            list::find_client(&clients, &target.client)?
        }
    };
    let submit_change = async |command, description: &str| {
        let accepted = client.call_admin(&identity, command).await.map_err(convert_admin_error)?;
        println!("Client {id} {description} from sequence {} on.", accepted.sequence);
        Ok(())
    };
    match change {
        Change::Add { key, profile, adopt, .. } => {
            let name = profile.client_name.as_deref();
            name.map_or(Ok(()), check_client_name).map_err(anyhow::Error::msg)?;
            let template = profile.create_template::<A>(id)?;
            let submit = async |key| {
                let profile = template.into_profile(key);
                if !adopt {
                    let command = AdminCommand::AddClient { client: id, profile: profile.clone() };
                    let result = client.call_admin(&identity, command).await;
                    let Some(sequence) = owners::find_refusal_sequence(&result) else {
                        return Ok(result);
                    };
                    if owners::check_owners::<A>(&connect_remote(), sequence, id).await? {
                        record_admin_result(
                            client.call_admin(&identity, AdminCommand::ConfirmOwners).await,
                        )?;
                    }
                }
                Ok(client
                    .call_admin(&identity, AdminCommand::AddOwner { client: id, profile })
                    .await)
            };
            key.submit_command(id, submit).await
        }
        Change::Rekey { key, reinstate, .. } => {
            let create_command = |key| match reinstate {
                true => AdminCommand::ReinstateClient { client: id, key },
                false => AdminCommand::RekeyClient { client: id, key },
            };
            key.submit_command(id, async |key| {
                Ok(client.call_admin(&identity, create_command(key)).await)
            })
            .await
        }
        Change::Update { update: UpdateArguments { roles, weight, object_quota }, .. } => {
            let roles = roles.as_deref().map(parse_roles::<A>).transpose()?;
            let command = AdminCommand::UpdateClient { client: id, roles, weight, object_quota };
            submit_change(command, "is updated").await
        }
        Change::Revoke { .. } => {
            submit_change(AdminCommand::RevokeClient { client: id }, "is revoked").await
        }
        Change::AddKey { key, roles, read_only, .. } => {
            let bits = roles.as_deref().map(parse_roles::<A>).transpose()?;
            let roles = bits.map(|bits| KeyRoles { bits, restriction_mask: A::RESTRICTION_ROLES });
            key.submit_command(id, async |key| {
                let key = AdditionalKey { key, roles, is_read_only: read_only };
                Ok(client
                    .call_admin(&identity, AdminCommand::AddClientKey { client: id, key })
                    .await)
            })
            .await
        }
        Change::RemoveKey { public_key: key, .. } => {
            let command = AdminCommand::RemoveClientKey { client: id, key };
            submit_change(command, &format!("no longer has the key {key}")).await
        }
    }
}
