//! `KEY=VALUE` overrides of a workload file.
//!
//! A key is a dotted path. After `phase` or `fault`, an index selects one element; without an index
//! the override applies to all. A value is TOML, or else a bare string.

use std::str::FromStr;

use toml::Value;

use super::WorkloadError;

/// Either key replaces the other.
const EXCLUSIVE_KEYS: [&str; 2] = ["load", "rate"];

#[derive(Clone, Debug)]
pub struct Override {
    key: String,
    value: Value,
}

impl FromStr for Override {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (key, value) =
            text.split_once('=').ok_or("expected KEY=VALUE, such as phase.load=0.3")?;
        let value = value.trim();
        let value = value.parse().unwrap_or_else(|_| Value::String(value.into()));
        Ok(Self { key: key.trim().into(), value })
    }
}

impl Override {
    pub(super) fn apply_to(&self, document: &mut Value) -> Result<(), WorkloadError> {
        let path: Vec<&str> = self.key.split('.').collect();
        set_value(document, &path, &self.value)
            .map_err(|reason| WorkloadError::Override { key: self.key.clone(), reason })
    }
}

fn set_value(node: &mut Value, path: &[&str], value: &Value) -> Result<(), String> {
    let Some((&key, rest)) = path.split_first() else {
        *node = value.clone();
        return Ok(());
    };
    match node {
        Value::Array(elements) => match key.parse::<usize>() {
            Ok(index) => {
                let reason = format!("index {index} is not less than {}", elements.len());
                set_value(elements.get_mut(index).ok_or(reason)?, rest, value)
            }
            Err(_) => elements.iter_mut().try_for_each(|element| set_value(element, path, value)),
        },
        Value::Table(table) => {
            if EXCLUSIVE_KEYS.contains(&key) {
                table.retain(|name, _| !EXCLUSIVE_KEYS.contains(&name));
            }
            set_value(table.entry(key).or_insert(Value::Table(toml::Table::new())), rest, value)
        }
        _ => Err(format!("{node} has no key {key}")),
    }
}
