//! Runs `selex gateway`, and calls it.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;

use super::{ChildGuard, Workspace};

pub struct Gateway {
    pub address: String,
    process: ChildGuard,
}

impl Gateway {
    /// Serves the client `name` on a free port.
    pub fn start(workspace: &Workspace, name: &str, arguments: &str) -> Self {
        let arguments = format!(
            "gateway --key-file cluster/clients/{name}.key --listen 127.0.0.1:0 {arguments}"
        );
        Self::from_command(workspace.create_command(&arguments))
    }

    /// Runs a `gateway` command.
    pub fn from_command(mut command: Command) -> Self {
        let mut process = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(process.0.stdout.as_mut().unwrap()).lines().next();
        let address = line.unwrap().unwrap().split('/').nth(2).unwrap().into();
        Self { address, process }
    }

    /// Returns the status and the body of the response.
    pub fn post_operation(
        &self,
        operation: &impl ToString,
        headers: &[(&str, &str)],
    ) -> (u16, Value) {
        let request = create_agent().post(format!("http://{}/v1/call", self.address));
        let request =
            headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let response = request.content_type("application/json").send(operation.to_string());
        let (status, body) = read_response(response.unwrap());
        (status, body.parse().unwrap())
    }

    pub fn send_signal(&self, signal: rustix::process::Signal) {
        let process = rustix::process::Pid::from_child(&self.process.0);
        rustix::process::kill_process(process, signal).unwrap();
    }

    pub fn count_open_files(&self) -> usize {
        std::fs::read_dir(format!("/proc/{}/fd", self.process.0.id())).unwrap().count()
    }

    /// Returns the `Date` header of a response.
    pub fn get_date(&self) -> String {
        let response = create_agent().get(format!("http://{}/livez", self.address)).call().unwrap();
        response.headers()["date"].to_str().unwrap().into()
    }

    pub fn get_page(&self, path: &str) -> (u16, String) {
        read_response(create_agent().get(format!("http://{}{path}", self.address)).call().unwrap())
    }
}

fn create_agent() -> ureq::Agent {
    ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into()
}

fn read_response(response: ureq::http::Response<ureq::Body>) -> (u16, String) {
    (response.status().as_u16(), response.into_body().read_to_string().unwrap())
}
