//! Converts between JSON and a service's payloads and replies.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Mutex;

use selex_config::ClusterDirectory;
use selex_margin::{Operation, Reply};
use selex_types::Failure;
use serde_json::{Value, json};

pub enum Codec {
    Margin(ClusterDirectory),
    /// The `codec` command of any service's program.
    Program(Mutex<CodecProcess>),
}

impl Codec {
    pub fn open(cluster_directory: &Path, program: Option<&Path>) -> Result<Self, String> {
        let Some(program) = program else {
            return Ok(Self::Margin(ClusterDirectory::new(cluster_directory)));
        };
        let process = CodecProcess::spawn(program, cluster_directory);
        let process =
            process.map_err(|error| format!("cannot run {}: {error}", program.display()))?;
        Ok(Self::Program(Mutex::new(process)))
    }

    pub fn encode_operation(&self, json: &str) -> Result<Vec<u8>, String> {
        match self {
            Self::Margin(directory) => {
                let mut operation: Operation =
                    serde_json::from_str(json).map_err(describe_error)?;
                operation
                    .resolve_owner(|name| directory.find_client_id(name))
                    .map_err(describe_error)?;
                Ok(operation.encode().into())
            }
            Self::Program(process) => {
                let operation: Value = json.parse().map_err(describe_error)?;
                let payload = run_conversion(process, &json!({"encode": operation}))?;
                hex::decode(payload.as_str().unwrap_or_default()).map_err(describe_error)
            }
        }
    }

    /// Returns JSON.
    pub fn decode_reply(&self, payload: &[u8], reply: &[u8]) -> Result<String, String> {
        match self {
            Self::Margin(_) => {
                let reply = Reply::decode(reply).map_err(describe_error)?;
                serde_json::to_string(&reply).map_err(describe_error)
            }
            Self::Program(process) => {
                let fields = json!({"payload": hex::encode(payload), "reply": hex::encode(reply)});
                Ok(run_conversion(process, &json!({"decode": fields}))?.to_string())
            }
        }
    }

    pub fn describe_failure(&self, payload: &[u8], failure: &Failure) -> String {
        match (self, Operation::decode(payload)) {
            (Self::Margin(_), Ok(operation)) => operation.describe_failure(failure),
            _ => failure.to_string(),
        }
    }
}

fn describe_error(error: impl ToString) -> String {
    error.to_string()
}

fn run_conversion(process: &Mutex<CodecProcess>, conversion: &Value) -> Result<Value, String> {
    let line = process.lock().expect("no holder of the lock panics").exchange_line(conversion);
    let result = line.and_then(|line| Ok(serde_json::from_str(&line)?));
    result.map_err(|error| format!("the program's codec command failed: {error}"))?
}

pub struct CodecProcess {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl CodecProcess {
    fn spawn(program: &Path, cluster_directory: &Path) -> std::io::Result<Self> {
        let mut command = Command::new(program);
        command.args(["codec", "--cluster"]).arg(cluster_directory);
        // In a group of its own, it survives a Ctrl-C that the interpreter handles.
        std::os::unix::process::CommandExt::process_group(&mut command, 0);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().expect("the output is a pipe"));
        Ok(Self { child, output })
    }

    fn exchange_line(&mut self, conversion: &Value) -> std::io::Result<String> {
        let input = self.child.stdin.as_mut().expect("the input is a pipe");
        input.write_all(format!("{conversion}\n").as_bytes())?;
        let mut line = String::new();
        self.output.read_line(&mut line).map(|_| line)
    }
}

impl Drop for CodecProcess {
    fn drop(&mut self) {
        // Either fails only if the process has ended.
        drop((self.child.kill(), self.child.wait()));
    }
}
