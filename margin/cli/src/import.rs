//! `--import` of `selex init` and `selex load`: the initial state from CSV files.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use selex_bench::interrupt::{InterruptGuard, check_interrupt};
use selex_cli::output::{escape_invisible_characters, print_message};
use selex_cli::progress::Progress;
use selex_config::{ClientKey, ClusterDirectory, check_client_name};
use selex_filesystem::TemporaryFile;
use selex_margin::{RiskArrays, is_portfolio_object, list_standard_clients};
use selex_margin_csv::{
    ControlTotals, ErrorReport, ExpectedTotal, Import, ImportOptions, ImportedClient, Omissions,
    RowAddress,
};
use selex_replica::{ClusterBuilder, StateLoader, Topology};
use selex_types::{
    ClientId, ClientRecord, ClientTemplate, Digest, ExecutionMode, Parameters, SecretKey, Sequence,
};

use crate::export::omissions::{Omission, check_omissions};

#[derive(clap::Args)]
pub struct ImportArguments {
    /// Read the state from portfolios.csv, positions.csv, prices.csv, scenarios.csv and any risk_arrays.csv in this directory
    #[arg(long, value_name = "DIR", required = false, conflicts_with = "source")]
    import: PathBuf,
    /// Skip a line that is not data, such as a footer: `positions.csv:20`. May be repeated
    #[arg(long, value_name = "FILE:ROW", requires = "import")]
    skip_row: Vec<RowAddress>,
    /// Verify a file's row count or a column's sum: `positions.csv:rows=18`,
    /// `portfolios.csv:collateral=2500.50`. May be repeated
    #[arg(long, value_name = "FILE:NAME=VALUE", requires = "import")]
    control_total: Vec<ExpectedTotal>,
    /// Import lots whose price is far from the market price
    #[arg(long, requires = "import")]
    confirm_lot_prices: bool,
    /// Import risk arrays in which an option loses more than its price, or that lack a loss or a gain
    #[arg(long, requires = "import")]
    confirm_risk_arrays: bool,
    /// The requirement is the mean of this many worst scenarios of risk_arrays.csv [default: 2.5% of them]
    #[arg(long, requires = "import")]
    tail_count: Option<u32>,
    /// Import an export although it omits these parts of its cluster's state
    #[arg(long, value_name = "PARTS", value_delimiter = ',', requires = "import")]
    discard: Vec<Omission>,
}

impl selex_cli::Import for ImportArguments {
    fn create_cluster(
        self,
        path: &Path,
        topology: &Topology,
        execution: ExecutionMode,
    ) -> anyhow::Result<String> {
        if let Some(omissions) = Omissions::read(&self.import)? {
            check_omissions(omissions, &self.discard)?;
        }
        let _guard = InterruptGuard::acquire();
        // The temporary files go to the cluster's file system, which has room for the state.
        let absolute_path = std::path::absolute(path)?;
        let existing_parent = absolute_path.ancestors().find(|ancestor| ancestor.is_dir());
        let temporary_directory = existing_parent.unwrap_or(path);
        let mut import = read_import(&self, temporary_directory)?;
        let (firm_count, portfolio_count) = (import.count_firms(), import.portfolio_count());
        let settings = import.create_settings();
        let parameters = Parameters::new(execution, portfolio_count, settings.encode());
        let mut builder =
            ClusterBuilder::create(path, topology, topology.adjust_parameters(parameters))?;
        builder.loader_mut().set_rules(import.get_rules());
        builder.loader().set_source_digest(compute_source_digest(&import));
        let clients = std::mem::take(&mut import.clients);
        let (directory, loader) = (builder.directory(), builder.loader());
        // Creating thousands of key files takes as long as importing hundreds of megabytes.
        let (totals, records) = std::thread::scope(|scope| {
            let records = scope.spawn(|| create_client_keys(directory, clients));
            let totals = write_objects(import, loader, temporary_directory)?;
            let records = records.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            records.map(|records| (totals, records))
        })?;
        records.into_iter().for_each(|(id, record)| builder.add_client(id, record, None));
        builder.finish(Sequence(0))?;
        print_message(&totals);
        Ok(format!("{firm_count} firms, {portfolio_count} portfolios"))
    }

    fn load_objects(
        self,
        loader: &mut StateLoader,
        temporary_directory: &Path,
    ) -> anyhow::Result<()> {
        let import = read_import(&self, temporary_directory)?;
        loader.set_rules(import.get_rules());
        loader.set_source_digest(compute_source_digest(&import));
        print_message(write_objects(import, loader, temporary_directory)?);
        Ok(())
    }
}

fn read_import(arguments: &ImportArguments, temporary_directory: &Path) -> anyhow::Result<Import> {
    let options = ImportOptions {
        skipped_rows: arguments.skip_row.clone(),
        expected_totals: arguments.control_total.clone(),
        are_lot_prices_confirmed: arguments.confirm_lot_prices,
        are_arrays_confirmed: arguments.confirm_risk_arrays,
        tail_count: arguments.tail_count,
    };
    let import =
        Import::read(&arguments.import, options, temporary_directory, create_progress_reporter())?;
    for path in &import.unused_files {
        eprintln!("warning: {} is not a file of an import, so it is not read", path.display());
    }
    print_warning_lines(import.list_skipped_rows());
    Ok(import)
}

/// Returns a function that shows how much of a file is read, and fails after Ctrl-C.
pub fn create_progress_reporter() -> impl FnMut(u64, u64) -> anyhow::Result<()> {
    let progress = Progress::new("bytes of the file");
    move |read_bytes, file_bytes| {
        progress.set_counts(read_bytes, file_bytes);
        check_interrupt()
    }
}

pub fn print_warning_lines(lines: Vec<String>) {
    lines.into_iter().for_each(|line| eprintln!("warning: {}", escape_invisible_characters(line)));
}

fn compute_source_digest(import: &Import) -> Digest {
    let clients = import.clients.values().map(|client| {
        let ClientTemplate { id, name, roles, is_administrator, weight, object_quota } =
            &client.registration;
        let state = (client.created_object_count, client.is_revoked, client.public_key);
        (id, name, roles, is_administrator, weight, object_quota, state)
    });
    let digest = Digest::of_value("selex imported clients", &clients.collect::<Vec<_>>());
    let add_arrays = |(version, _)| Digest::of_value("selex imported arrays", &(digest, version));
    import.get_risk_arrays().map_or(digest, add_arrays)
}

/// Gives `loader` all objects, since its state digest covers also those that it does not store.
fn write_objects(
    import: Import,
    loader: &StateLoader,
    temporary_directory: &Path,
) -> anyhow::Result<ControlTotals> {
    if let Some((version, bytes)) = import.get_risk_arrays() {
        let file = TemporaryFile::create(temporary_directory, bytes)?;
        loader.add_dataset(version, file.path().into())?;
        print_message(RiskArrays::new(bytes)?);
    }
    loader.bypass_page_cache()?;
    let portfolio_count = import.portfolio_count();
    let (progress, done_count) = (Progress::new("portfolios"), AtomicU64::new(0));
    let totals = import.write_objects(|id, object| {
        loader.add_object(id, Sequence(0), object)?;
        if is_portfolio_object(id) {
            progress.set_counts(done_count.fetch_add(1, Ordering::Relaxed) + 1, portfolio_count);
        }
        check_interrupt()
    })?;
    print_warnings(&totals.warnings);
    Ok(totals)
}

pub fn print_warnings(warnings: &ErrorReport) {
    print_warning_lines(warnings.format_lines());
}

/// Gives each client without a public key a new key, which is saved unless the client is revoked.
/// A client whose name is not a usable or unique file name gets `client-ID.key`, so that a file is
/// never taken for that of another client. A standard client always keeps its name.
fn create_client_keys(
    directory: &ClusterDirectory,
    clients: BTreeMap<ClientId, ImportedClient>,
) -> anyhow::Result<Vec<(ClientId, ClientRecord)>> {
    let mut records = Vec::new();
    let mut name_counts: HashMap<_, u32> =
        clients.keys().map(|id| (format!("client-{id}"), 1)).collect();
    for client in clients.values().filter(|client| !client.is_revoked) {
        *name_counts.entry(client.registration.name.clone()).or_default() += 1;
    }
    let standard_clients = list_standard_clients(0);
    for (id, client) in clients {
        if let Some(public_key) = client.public_key {
            records.push((id, client.into_record(public_key)));
            continue;
        }
        let key = SecretKey::generate();
        let record = client.into_record(key.public_key());
        if !record.is_revoked {
            let name = &record.profile.name;
            let is_unique = name_counts[name] == 1
                || *name == format!("client-{id}")
                || standard_clients
                    .iter()
                    .any(|standard| standard.id == id && standard.name == *name);
            if !is_unique {
                eprintln!(
                    "warning: several clients have the name {name:?}, so client {id} gets client-{id}.key"
                );
            }
            let is_usable = is_unique && check_client_name(name).is_ok();
            let name = if is_usable { name.clone() } else { format!("client-{id}") };
            directory.write_client_keys([(&name[..], &ClientKey { client: id, key })])?;
        }
        records.push((id, record));
    }
    Ok(records)
}
