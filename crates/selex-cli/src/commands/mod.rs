//! One module per command, each with an `Arguments` type and a `run` function.

mod keygen;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a private key file and print its public key
    Keygen(keygen::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Keygen(arguments) => keygen::run(arguments),
        }
    }
}
