//! Converts between JSON and a service's payloads and replies.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Mutex;

use pyo3::PyErr;
use pyo3::exceptions::{PyLookupError, PyOSError, PyValueError};
use selex_margin::{Operation, Reply, normalize_json_numbers};
use selex_types::Failure;
use serde_json::json;
use serde_json::value::RawValue;

pub struct CodecError {
    kind: CodecErrorKind,
    pub message: String,
}

enum CodecErrorKind {
    /// Every client fails to convert the input.
    Invalid,
    /// A client of an earlier release converts it.
    Outdated,
    ProgramFailed,
}

impl CodecErrorKind {
    fn with_message(self, message: impl ToString) -> CodecError {
        CodecError { kind: self, message: message.to_string() }
    }
}

impl From<CodecError> for PyErr {
    fn from(CodecError { kind, message }: CodecError) -> Self {
        match kind {
            CodecErrorKind::Invalid => PyValueError::new_err(message),
            CodecErrorKind::Outdated => PyLookupError::new_err(message),
            CodecErrorKind::ProgramFailed => PyOSError::new_err(message),
        }
    }
}

pub enum Codec {
    Margin,
    /// The `codec` command of any service's program.
    Program(Box<Mutex<CodecProgram>>),
}

impl Codec {
    pub fn open(program: Option<&Path>) -> Result<Self, String> {
        let Some(program) = program else {
            return Ok(Self::Margin);
        };
        let program = CodecProgram::start(program)
            .map_err(|error| format!("cannot run {}: {error}", program.display()))?;
        Ok(Self::Program(Box::new(Mutex::new(program))))
    }

    /// Returns whether `payload` is certainly a write.
    pub fn is_write(&self, payload: &[u8]) -> bool {
        matches!(self, Self::Margin)
            && Operation::decode(payload).is_ok_and(|operation| !operation.is_read())
    }

    /// Returns a bound on the size of the reply to `payload`, or zero if it is unknown.
    pub fn get_max_reply_bytes(&self, payload: &[u8]) -> u32 {
        match self {
            Self::Margin => Operation::decode(payload).map_or(0, |it| it.get_max_reply_bytes()),
            Self::Program(_) => 0,
        }
    }

    pub fn encode_operation(&self, json: &str) -> Result<Vec<u8>, CodecError> {
        match self {
            Self::Margin => Ok(parse_operation(json)?.encode().into()),
            Self::Program(process) => {
                let payload = run_conversion(process, &format!(r#"{{"encode":{json}}}"#))?;
                hex::decode(payload.trim_matches('"')).map_err(describe_error)
            }
        }
    }

    /// Returns JSON.
    pub fn decode_operation(&self, payload: &[u8]) -> Result<String, CodecError> {
        match self {
            Self::Margin => {
                let operation = Operation::decode(payload).map_err(describe_error)?;
                serde_json::to_string(&operation).map_err(describe_error)
            }
            Self::Program(process) => run_conversion(
                process,
                &json!({"decode_operation": hex::encode(payload)}).to_string(),
            ),
        }
    }

    /// Returns JSON.
    pub fn decode_reply(&self, payload: &[u8], reply: &[u8]) -> Result<String, CodecError> {
        match self {
            Self::Margin => {
                let reply = Reply::decode(reply).map_err(describe_error)?;
                serde_json::to_string(&reply).map_err(describe_error)
            }
            Self::Program(process) => {
                let fields = json!({"payload": hex::encode(payload), "reply": hex::encode(reply)});
                run_conversion(process, &json!({"decode": fields}).to_string())
            }
        }
    }

    pub fn describe_failure(&self, payload: &[u8], failure: &Failure) -> String {
        match (self, Operation::decode(payload)) {
            (Self::Margin, Ok(operation)) => operation.describe_failure(failure),
            _ => failure.to_string(),
        }
    }
}

fn parse_operation(json: &str) -> Result<Operation, CodecError> {
    let parse_text = |text: &str| serde_json::from_str(text).map_err(|error| error.to_string());
    let normalized = normalize_json_numbers(json).map_err(|error| error.to_string());
    // Earlier releases parsed the numbers without that step.
    normalized.and_then(|text| parse_text(&text)).map_err(|message| match parse_text(json) {
        Ok(_) => CodecErrorKind::Outdated.with_message(message),
        Err(_) => describe_error(message),
    })
}

fn describe_error(error: impl ToString) -> CodecError {
    CodecErrorKind::Invalid.with_message(error)
}

/// Returns JSON text. Parsing it here would round an integer of over 64 bits.
fn run_conversion(program: &Mutex<CodecProgram>, conversion: &str) -> Result<String, CodecError> {
    let output = program.lock().expect("no holder of the lock panics").run_conversion(conversion);
    let (variant, value) = output.map_err(|error| {
        CodecErrorKind::ProgramFailed
            .with_message(format!("the program's codec command failed: {error}"))
    })?;
    let kind = match variant.as_str() {
        "Ok" => return Ok(value.get().into()),
        "Err" => CodecErrorKind::Invalid,
        "OutdatedNotation" => CodecErrorKind::Outdated,
        _ => CodecErrorKind::ProgramFailed,
    };
    Err(kind.with_message(serde_json::from_str(value.get()).unwrap_or(value.to_string())))
}

/// The variant and the value in one line of the `codec` command.
type CodecOutput = (String, Box<RawValue>);

pub struct CodecProgram {
    command: Command,
    process: CodecProcess,
}

impl CodecProgram {
    fn start(program: &Path) -> io::Result<Self> {
        let mut command = Command::new(program);
        command.arg("codec").stdout(Stdio::piped());
        // Relative paths must keep their meaning for a restart.
        command.current_dir(std::env::current_dir()?);
        // In a group of its own, it survives a Ctrl-C that the interpreter handles.
        command.process_group(0);
        Ok(Self { process: CodecProcess::spawn(&mut command)?, command })
    }

    /// Restarts a process that has ended, once.
    fn run_conversion(&mut self, conversion: &str) -> io::Result<CodecOutput> {
        self.process.exchange_line(conversion).or_else(|_| {
            self.process = CodecProcess::spawn(&mut self.command)?;
            self.process.exchange_line(conversion)
        })
    }
}

struct CodecProcess {
    child: Child,
    /// Unlike a pipe, it raises no SIGPIPE once the process has ended.
    input: UnixStream,
    output: BufReader<ChildStdout>,
}

impl CodecProcess {
    fn spawn(command: &mut Command) -> io::Result<Self> {
        let (input, child_input) = UnixStream::pair()?;
        let child = command.stdin(OwnedFd::from(child_input)).spawn();
        // Closes this process's copy of `child_input`.
        command.stdin(Stdio::null());
        let mut child = child?;
        let output = BufReader::new(child.stdout.take().expect("the output is a pipe"));
        Ok(Self { child, input, output })
    }

    fn exchange_line(&mut self, conversion: &str) -> io::Result<CodecOutput> {
        self.input.write_all(format!("{conversion}\n").as_bytes())?;
        let mut line = String::new();
        self.output.read_line(&mut line)?;
        let mut fields: BTreeMap<_, _> = serde_json::from_str(&line)?;
        fields.pop_first().ok_or(io::ErrorKind::InvalidData.into())
    }
}

impl Drop for CodecProcess {
    fn drop(&mut self) {
        // Either fails only if the process has ended.
        drop((self.child.kill(), self.child.wait()));
    }
}
