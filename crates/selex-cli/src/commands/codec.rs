//! `selex codec`: converts between JSON and the service's bytes, for clients in other languages.
//!
//! Each line of standard input gets one line of standard output, which is `{"Ok": VALUE}` or
//! `{"Err": MESSAGE}`. The forms of a line are those of [`Conversion`].

use std::io::stdin;

use selex_config::ClusterDirectory;
use selex_gateway::encode_for_cluster;
use serde::Deserialize;
use serde_json::Value;

use crate::Api;
use crate::connection::ClusterArgument;
use crate::output::print_line;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Conversion<T> {
    /// `{"encode": OPERATION}` gives the payload in hexadecimal.
    Encode(T),
    /// `{"decode": {"payload": HEX, "reply": HEX}}` gives the reply.
    Decode {
        #[serde(with = "hex")]
        payload: Vec<u8>,
        #[serde(with = "hex")]
        reply: Vec<u8>,
    },
}

pub fn run_command<A: Api>(cluster: ClusterArgument) -> anyhow::Result<()> {
    let directory = cluster.get_directory();
    stdin().lines().try_for_each(|line| {
        print_line(serde_json::to_string(&convert_line::<A>(&line?, &directory))?)
    })
}

fn convert_line<A: Api>(line: &str, directory: &ClusterDirectory) -> Result<Value, String> {
    match serde_json::from_str(&A::normalize_json(line)?).map_err(|error| error.to_string())? {
        Conversion::Encode(mut operation) => {
            Ok(hex::encode(encode_for_cluster::<A>(&mut operation, directory)?).into())
        }
        Conversion::Decode { payload, reply } => {
            serde_json::to_value(A::decode_reply(&payload, &reply)?)
                .map_err(|error| error.to_string())
        }
    }
}
