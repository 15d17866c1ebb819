//! `selex dataset`: uploads, lists and removes datasets.

use std::path::PathBuf;
use std::time::Duration;

use comfy_table::{Table, presets};
use selex_client::{ActiveDataset, CallContext, DatasetCallError, DatasetUpload, UploadStep};
use selex_config::ADMINISTRATOR_NAME;
use selex_gateway::Api;
use selex_types::DatasetEntry;

use crate::connection::{CallerArguments, ClusterArgument};
use crate::outcome::{convert_admin_error, record_change};
use crate::output::{escape_invisible_characters, print_line};
use crate::progress::Progress;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(mut_arg("timeout", |timeout| {
    timeout.default_value("60").help("Give up after this many seconds without progress")
}))]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    caller: CallerArguments,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Upload a file, and make it the version that all later requests read. A repeat resumes it
    Upload {
        /// The name under which the service reads it
        #[arg(value_name = "NAME")]
        dataset: String,
        /// A file of up to 2 GiB
        file: PathBuf,
        /// Activate a file that the service finds doubtful
        #[arg(long)]
        confirm: bool,
        #[command(flatten)]
        cluster: ClusterArgument,
    },
    /// Print each dataset's active version, and any that is being uploaded
    List(ClusterArgument),
    /// Remove a dataset, so that later requests find none under its name
    Remove {
        #[arg(value_name = "NAME")]
        dataset: String,
        #[command(flatten)]
        cluster: ClusterArgument,
    },
}

pub fn run_command<A: Api>(Arguments { action, caller, json }: Arguments) -> anyhow::Result<()> {
    block_on(async {
        let (Action::Upload { cluster, .. }
        | Action::List(cluster)
        | Action::Remove { cluster, .. }) = &action;
        let (connection, identity) = caller.connect(cluster.get_directory(), ADMINISTRATOR_NAME)?;
        let (client, timeout) = (&connection.client, caller.get_timeout());
        let (value, text) = match action {
            Action::Upload { dataset, file, confirm, .. } => {
                let progress = Progress::new("MiB hashed");
                let report_progress = move |step, done_bytes: u64, total_bytes: u64| {
                    if step == UploadStep::Transfer {
                        progress.set_unit("MiB on 2f + 1 replicas");
                    }
                    progress
                        .set_counts(done_bytes.div_ceil(1 << 20), total_bytes.div_ceil(1 << 20));
                };
                let upload = DatasetUpload {
                    client,
                    identity: &identity,
                    name: &dataset,
                    path: &file,
                    idle_timeout: timeout,
                    context: CallContext::new(Duration::MAX),
                    is_confirmed: confirm,
                    report_progress: Box::new(report_progress),
                };
                let report = A::upload_dataset(upload).await.map_err(convert_error)?;
                record_change();
                for warning in &report.warnings {
                    eprintln!("warning: {}", escape_invisible_characters(warning.clone()));
                }
                let ActiveDataset { version, sequence } = report.active;
                let text = format!(
                    "Version {} of dataset {dataset} is active after request {sequence}: {} bytes \
                     with the digest {}.",
                    version.number, version.content.byte_count, version.content.digest
                );
                let lines = Vec::from_iter([text].into_iter().chain(report.summary.clone()));
                (serde_json::to_value(report)?, lines.join("\n"))
            }
            Action::List(_) => {
                let entries = client.list_datasets(&identity, timeout).await;
                let entries = entries.map_err(convert_error)?;
                (serde_json::to_value(&entries)?, format_table(&entries))
            }
            Action::Remove { dataset, .. } => {
                let sequence = client.remove_dataset(&identity, &dataset, timeout).await;
                let sequence = sequence.map_err(convert_error)?;
                record_change();
                let text = format!("Dataset {dataset} is removed after request {sequence}.");
                (serde_json::json!({ "sequence": sequence }), text)
            }
        };
        print_line(if json { value.to_string() } else { text })
    })
}

fn format_table(entries: &[DatasetEntry]) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(["name", "state", "version", "bytes", "digest"]);
    for DatasetEntry { name, active, staged } in entries {
        for (state, version) in [("active", active), ("staged", staged)] {
            table.add_rows(version.map(|version| {
                let (number, content) = (version.number, version.content);
                [name as &dyn ToString, &state, &number, &content.byte_count, &content.digest]
                    .map(ToString::to_string)
            }));
        }
    }
    table.trim_fmt()
}

fn convert_error(error: DatasetCallError) -> anyhow::Error {
    match error {
        DatasetCallError::Call(error) => convert_admin_error(error),
        error => error.into(),
    }
}
