//! Runs `selex gateway`, and calls it.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;

use super::{ChildGuard, Workspace};

pub struct Gateway {
    pub address: String,
    /// The value of the `Authorization` header.
    authorization: String,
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
        let line = line.unwrap().unwrap();
        let token_path = command.get_current_dir().unwrap().join(line.rsplit(' ').next().unwrap());
        let authorization =
            format!("Bearer {}", std::fs::read_to_string(token_path).unwrap().trim());
        Self { address: line.split('/').nth(2).unwrap().into(), authorization, process }
    }

    /// Returns the text of an HTTP `request` with the token as its first header.
    pub fn authorize_request(&self, request: &str) -> String {
        request.replacen("\r\n", &format!("\r\nAuthorization: {}\r\n", self.authorization), 1)
    }

    /// Returns the status and the body of the response.
    pub fn post_operation(
        &self,
        operation: &impl ToString,
        headers: &[(&str, &str)],
    ) -> (u16, Value) {
        self.post_json("/v1/call", operation, headers)
    }

    pub fn post_json(
        &self,
        path: &str,
        body: &impl ToString,
        headers: &[(&str, &str)],
    ) -> (u16, Value) {
        let request = create_agent().post(format!("http://{}{path}", self.address));
        let request = request.header("Authorization", &self.authorization);
        let request =
            headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let response = request.content_type("application/json").send(body.to_string());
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

    /// Returns the status and the body of the response to any request.
    pub fn send_bytes(
        &self,
        method: &str,
        path: &str,
        content_type: &str,
        body: &[u8],
    ) -> (u16, Vec<u8>) {
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("http://{}{path}", self.address))
            .header("Authorization", &self.authorization)
            .header("Content-Type", content_type);
        let response = create_agent().run(request.body(body).unwrap()).unwrap();
        (response.status().as_u16(), response.into_body().read_to_vec().unwrap())
    }

    pub fn get_page(&self, path: &str) -> (u16, String) {
        let request = create_agent().get(format!("http://{}{path}", self.address));
        read_response(request.header("Authorization", &self.authorization).call().unwrap())
    }
}

fn create_agent() -> ureq::Agent {
    ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into()
}

fn read_response(response: ureq::http::Response<ureq::Body>) -> (u16, String) {
    (response.status().as_u16(), response.into_body().read_to_string().unwrap())
}
