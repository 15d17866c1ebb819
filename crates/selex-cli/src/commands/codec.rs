//! `selex codec`: converts between JSON and the service's bytes, for clients in other languages.
//!
//! Each line of standard input gets one line of standard output, which is `{"Ok": VALUE}` or
//! `{"Err": MESSAGE}`. The forms of a line are those of [`Conversion`].

use std::io::stdin;

use serde::Deserialize;
use serde_json::Value;

use crate::Api;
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

pub fn run_command<A: Api>() -> anyhow::Result<()> {
    stdin()
        .lines()
        .try_for_each(|line| print_line(serde_json::to_string(&convert_line::<A>(&line?))?))
}

fn convert_line<A: Api>(line: &str) -> Result<Value, String> {
    match serde_json::from_str(line).map_err(|error| error.to_string())? {
        Conversion::Encode(operation) => Ok(hex::encode(A::encode_operation(&operation)).into()),
        Conversion::Decode { payload, reply } => {
            serde_json::to_value(A::decode_reply(&payload, &reply)?)
                .map_err(|error| error.to_string())
        }
    }
}
