//! `selex codec`: converts between JSON and the service's bytes, for clients in other languages.
//!
//! Each line of standard input gets one line of standard output, which is an [`Output`]. The forms
//! of a line are those of [`Conversion`].

use std::io::stdin;

use serde::{Deserialize, Serialize};

use crate::Api;
use crate::output::print_line;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Conversion<T> {
    /// `{"encode": OPERATION}` gives the payload in hexadecimal.
    Encode(T),
    /// `{"decode_operation": HEX}` gives the operation of a payload.
    DecodeOperation(#[serde(with = "hex")] Vec<u8>),
    /// `{"decode": {"payload": HEX, "reply": HEX}}` gives the reply.
    Decode {
        #[serde(with = "hex")]
        payload: Vec<u8>,
        #[serde(with = "hex")]
        reply: Vec<u8>,
    },
}

/// `{"Ok": VALUE}`, `{"Err": MESSAGE}` or `{"OutdatedNotation": MESSAGE}`.
#[derive(Serialize)]
enum Output<O, T> {
    #[serde(rename = "Ok")]
    Payload(String),
    #[serde(rename = "Ok")]
    Reply(T),
    #[serde(rename = "Ok")]
    Operation(O),
    Err(String),
    /// An earlier release accepted the line, so a call with an idempotency key may have had an effect.
    OutdatedNotation(String),
}

pub fn run_command<A: Api>() -> anyhow::Result<()> {
    stdin()
        .lines()
        .try_for_each(|line| print_line(serde_json::to_string(&convert_line::<A>(&line?))?))
}

fn convert_line<A: Api>(line: &str) -> Output<A::Operation, A::Reply> {
    let parse_line = |line: String| serde_json::from_str(&line).map_err(|error| error.to_string());
    match A::normalize_json(line).and_then(parse_line) {
        Ok(Conversion::Encode(operation)) => {
            Output::Payload(hex::encode(A::encode_operation(&operation)))
        }
        Ok(Conversion::DecodeOperation(payload)) => {
            A::decode_operation(&payload).map_or_else(Output::Err, Output::Operation)
        }
        Ok(Conversion::Decode { payload, reply }) => {
            A::decode_reply(&payload, &reply).map_or_else(Output::Err, Output::Reply)
        }
        Err(message) if parse_line(line.into()).is_ok() => Output::OutdatedNotation(message),
        Err(message) => Output::Err(message),
    }
}
