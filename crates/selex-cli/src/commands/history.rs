//! `selex history`: prints an archive's requests and outcomes as JSON lines.

use std::io::{self, BufWriter, ErrorKind, Write};
use std::marker::PhantomData;
use std::path::PathBuf;

use anyhow::Context;
use selex_gateway::RecordDescription;
use selex_service::{Service, plan_request_for_revision};
use selex_types::{ClientId, Command, HistoryRecord, ObjectId, Sequence, resolve_client};

use super::recovery::{SourceArgument, default_to_selected_cluster};
use crate::Application;
use crate::output::escape_invisible_characters;

#[derive(clap::Args)]
#[command(mut_arg("source_cluster", default_to_selected_cluster))]
pub struct Arguments<A: Application> {
    /// The directory that `selex archive` wrote
    #[arg(long, value_name = "DIR")]
    archive: PathBuf,
    #[command(flatten)]
    source: SourceArgument,
    /// Only the requests of this client: its identifier, id:N, or its name in --source-cluster
    #[arg(long, value_name = "CLIENT")]
    client: Option<String>,
    #[arg(long = A::OBJECT_NOUN, value_name = "NAME", value_parser = A::parse_object_name)]
    #[arg(help = format!("Only the requests that name this {}", A::OBJECT_NOUN))]
    object: Option<ObjectId>,
    /// Only the request with this sequence number
    #[arg(long, value_name = "SEQUENCE", conflicts_with_all = ["from_sequence", "until_sequence"])]
    sequence: Option<Sequence>,
    /// Begin with this request [default: the first in the archive]
    #[arg(long, value_name = "SEQUENCE")]
    from_sequence: Option<Sequence>,
    /// End with this request [default: the last in the archive]
    #[arg(long, value_name = "SEQUENCE")]
    until_sequence: Option<Sequence>,
    #[arg(skip)]
    application: PhantomData<A>,
}

pub fn run_command<A: Application>(arguments: Arguments<A>) -> anyhow::Result<()> {
    let Arguments {
        archive, source, client, object, sequence, from_sequence, until_sequence, ..
    } = arguments;
    let archive = source.open_archive(&archive)?;
    let service = A::SERVICE(&archive.parameters().service).map_err(anyhow::Error::msg)?;
    let client = client.map(|client| find_client(&client, &source)).transpose()?;
    let (base, end) = (archive.base_sequence(), archive.last_sequence());
    let first = sequence.or(from_sequence.map(|first| first.max(Sequence(1))));
    let last = sequence.or(until_sequence);
    for bound in first.into_iter().chain(last) {
        anyhow::ensure!(base < end, "the archive has no requests; it starts after request {base}");
        anyhow::ensure!(
            (base.next()..=end).contains(&bound),
            "the archive has the requests from {} to {end}, and not request {bound}",
            base.next()
        );
    }
    if let Some((first, last)) = first.zip(last) {
        anyhow::ensure!(first <= last, "--from-sequence {first} is after --until-sequence {last}");
    }
    let (first, last) = (first.unwrap_or(base.next()), last.unwrap_or(end));
    let mut output = BufWriter::new(io::stdout().lock());
    let result = archive.read_records(Sequence(first.0 - 1), last, |_, record| {
        if client.is_none_or(|client| record.caller.client == client)
            && object.is_none_or(|object| is_object_named(&*service, &record, object))
        {
            let line = RecordDescription::<A>::new(&record).map_err(anyhow::Error::msg);
            let line =
                line.with_context(|| format!("cannot decode request {}", record.sequence))?;
            writeln!(output, "{}", escape_invisible_characters(serde_json::to_string(&line)?))?;
        }
        anyhow::Ok(())
    });
    match result.and_then(|()| Ok(output.flush()?)) {
        // A reader that has exited, such as `head`, is no error.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::BrokenPipe) => {
            Ok(())
        }
        result => result,
    }
}

fn find_client(client: &str, source: &SourceArgument) -> anyhow::Result<ClientId> {
    let named = source.get_directory().map(|directory| directory.find_client_id(client));
    let named = named.transpose().map_err(anyhow::Error::msg)?.flatten();
    resolve_client(client, named).context("invalid --client")?.with_context(|| {
        format!(
            "--client is {client:?}; pass its identifier, or --source-cluster with its key file"
        )
    })
}

fn is_object_named(service: &dyn Service, record: &HistoryRecord, object: ObjectId) -> bool {
    let Command::Service(payload) = &record.request.body.command else { return false };
    let plan = plan_request_for_revision(service, payload, record.request.body.get_revision());
    plan.is_ok_and(|plan| plan.accesses.iter().any(|access| access.object == object))
}
