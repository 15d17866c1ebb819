//! `--import` of `selex init` and `selex load`: the initial state from CSV files.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use selex_bench::interrupt::{InterruptGuard, check_interrupt};
use selex_cli::progress::Progress;
use selex_config::{ClientKey, ClusterDirectory, check_client_name};
use selex_margin::{MARKET_OBJECT, Settings};
use selex_margin_csv::{Import, ImportedClient};
use selex_replica::{ClusterBuilder, StateLoader, Topology};
use selex_types::{
    ClientId, ClientRecord, ExecutionMode, Object, ObjectId, Parameters, SecretKey, Sequence,
};

#[derive(clap::Args)]
pub struct ImportArguments {
    /// Read the state from portfolios.csv, positions.csv and prices.csv in this directory
    #[arg(long, value_name = "DIR", required = false, conflicts_with = "source")]
    import: PathBuf,
}

impl selex_cli::Import for ImportArguments {
    fn create_cluster(
        self,
        path: &Path,
        topology: &Topology,
        execution: ExecutionMode,
    ) -> anyhow::Result<String> {
        let import = open_import(&self.import)?;
        let (firm_count, portfolio_count) = (import.count_firms(), import.portfolio_count());
        import_cluster(path, topology, import, execution)?;
        Ok(format!("{firm_count} firms, {portfolio_count} portfolios"))
    }

    fn load_objects(self, loader: &StateLoader, temporary_directory: &Path) -> anyhow::Result<()> {
        import_objects(open_import(&self.import)?, loader, temporary_directory)
    }
}

/// Reads the small files of `source`, and prints their warnings.
fn open_import(source: &Path) -> anyhow::Result<Import> {
    let import = Import::open(source)?;
    import.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(import)
}

/// Creates the cluster at `path`, completely or not at all.
fn import_cluster(
    path: &Path,
    topology: &Topology,
    mut import: Import,
    execution: ExecutionMode,
) -> anyhow::Result<()> {
    let _guard = InterruptGuard::acquire();
    let settings = Settings::without_filler(import.market.instruments.len() as u32);
    let parameters = Parameters::new(execution, import.portfolio_count(), settings.encode());
    let mut builder = ClusterBuilder::create(path, topology, parameters)?;
    let clients = std::mem::take(&mut import.clients);
    let (directory, loader) = (builder.directory(), builder.loader());
    // Creating thousands of key files takes as long as importing hundreds of megabytes.
    let records = std::thread::scope(|scope| {
        let records = scope.spawn(|| create_client_keys(directory, clients));
        import_objects(import, loader, directory.path())?;
        records.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })?;
    records.into_iter().for_each(|(id, record)| builder.add_client(id, record, None));
    builder.finish(Sequence(0))?;
    Ok(())
}

/// Validates all positions, and gives `loader` the objects that it needs.
fn import_objects(
    import: Import,
    loader: &StateLoader,
    temporary_directory: &Path,
) -> anyhow::Result<()> {
    loader.bypass_page_cache()?;
    let add_object = |id, bytes| loader.add_object(id, Sequence(0), &Object::from_bytes(bytes)?);
    add_object(MARKET_OBJECT, import.market.encode()?)?;
    let portfolio_count = import.portfolio_count();
    let file_bytes = import.positions_path().metadata()?.len();
    let (progress, mut read_bytes) = (Progress::new("bytes of positions"), 0);
    let portfolios = import.sort_positions(temporary_directory, move |byte_count| {
        read_bytes += byte_count;
        progress.set_counts(read_bytes, file_bytes);
        check_interrupt()
    })?;
    let (progress, done_count) = (Progress::new("portfolios"), AtomicU64::new(0));
    portfolios.read_portfolios(|id, portfolio| {
        if loader.needs_object(ObjectId(id)) {
            add_object(ObjectId(id), portfolio.encode())?;
        }
        progress.set_counts(done_count.fetch_add(1, Ordering::Relaxed) + 1, portfolio_count);
        check_interrupt()
    })
}

/// Gives each client a new key, which is saved unless the client is revoked. A client whose
/// name is not a usable or unique file name gets `client-ID.key`.
fn create_client_keys(
    directory: &ClusterDirectory,
    clients: BTreeMap<ClientId, ImportedClient>,
) -> anyhow::Result<Vec<(ClientId, ClientRecord)>> {
    let mut records = Vec::new();
    let mut used_names: HashSet<String> = clients.keys().map(|id| format!("client-{id}")).collect();
    for (id, client) in clients {
        let key = SecretKey::generate();
        let record = client.into_record(key.public_key());
        if !record.is_revoked {
            let name = &record.profile.name;
            let is_usable = check_client_name(name).is_ok() && used_names.insert(name.clone());
            let name = if is_usable { name.clone() } else { format!("client-{id}") };
            directory.write_client_keys([(&name[..], &ClientKey { client: id, key })])?;
        }
        records.push((id, record));
    }
    Ok(records)
}
