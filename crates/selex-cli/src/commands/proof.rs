//! `selex proof`: fetches, extracts or verifies the proof of one result.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Context;
use selex_config::ADMINISTRATOR_NAME;
use selex_gateway::ProofDescription;
use selex_types::{MAX_PROOF_BYTES, ResultProof, Sequence};

use super::recovery::{SourceArgument, default_to_selected_cluster};
use crate::Api;
use crate::connection::{CallerArguments, ClusterArgument};
use crate::output::{escape_invisible_characters, print_line, print_message, write_output};
use crate::runtime::block_on;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Fetch the proof of one of the caller's requests. Calls as `administrator` by default
    Fetch {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        cluster: ClusterArgument,
        #[command(flatten)]
        caller: CallerArguments,
    },
    /// Build the proof of any request from an archive
    #[command(mut_arg("source_cluster", default_to_selected_cluster))]
    Extract {
        #[command(flatten)]
        target: Target,
        /// The directory that `selex archive` wrote
        #[arg(long, value_name = "DIR")]
        archive: PathBuf,
        #[command(flatten)]
        source: SourceArgument,
    },
    /// Verify a proof offline with cluster.toml, and print its request and reply as JSON
    Verify {
        /// The proof's file
        file: PathBuf,
        #[command(flatten)]
        cluster: ClusterArgument,
    },
}

#[derive(clap::Args)]
struct Target {
    /// The request's sequence number
    sequence: Sequence,
    /// The file to create or replace
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run_command<A: Api>(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Action::Fetch { target, cluster, caller } => block_on(async {
            let (connection, identity) =
                caller.connect(cluster.get_directory(), ADMINISTRATOR_NAME)?;
            let fetch =
                connection.client.fetch_proof(&identity, target.sequence, caller.get_timeout());
            save_proof(&fetch.await?, &target.output)
        }),
        Action::Extract { target, archive, source } => save_proof(
            &source.open_archive(&archive)?.create_proof(target.sequence)?,
            &target.output,
        ),
        Action::Verify { file, cluster } => verify_proof::<A>(&file, &cluster),
    }
}

fn save_proof(proof: &ResultProof, path: &Path) -> anyhow::Result<()> {
    if !write_output(path, &proof.encode_file())? {
        return Ok(());
    }
    print_message(format_args!(
        "Wrote the proof of request {} to {}.",
        proof.record.sequence,
        path.display()
    ));
    Ok(())
}

fn verify_proof<A: Api>(path: &Path, cluster: &ClusterArgument) -> anyhow::Result<()> {
    let (config, mut bytes) = (cluster.get_directory().load_cluster()?, Vec::new());
    File::open(path)
        .and_then(|file| file.take(MAX_PROOF_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    let proof = ResultProof::verify_file(&bytes, config.id, &config.membership)
        .with_context(|| format!("{} is not valid", path.display()))?;
    let description = ProofDescription::<A>::new(&proof).map_err(anyhow::Error::msg)?;
    let json = serde_json::to_string_pretty(&description)?;
    json.lines().try_for_each(|line| print_line(escape_invisible_characters(line.into())))?;
    eprintln!(
        "The proof is valid: {} replicas certify that request {} had this outcome.",
        proof.checkpoint.certificate.votes.len(),
        proof.record.sequence
    );
    Ok(())
}
