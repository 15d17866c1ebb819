//! Writes a checkpoint's state to a temporary directory, which is renamed once it is complete.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use selex_margin::{MARKET_OBJECT, MarginError, MarketData, Portfolio};
use selex_types::{ClientTable, Object, ObjectId, Position, Snapshot};
use tempfile::TempDir;

use crate::CsvError;
use crate::schema::{
    CLIENTS, ExportManifest, FORMAT_VERSION, MANIFEST_FILE_NAME, PORTFOLIOS, POSITIONS, PRICES,
    SCENARIOS, Schema, TEXT_PREFIX,
};

const BUFFER_BYTES: usize = 1 << 20;

/// An export in progress. It leaves nothing if it is dropped.
pub struct Exporter {
    output_directory: PathBuf,
    staging: TempDir,
    portfolios: IntegerFile,
    positions: IntegerFile,
    price_version: Option<u64>,
}

impl Exporter {
    /// `output_directory` must be absent or empty.
    pub fn create(output_directory: &Path) -> Result<Self, CsvError> {
        let to_error = CsvError::for_io(output_directory);
        let is_empty = fs::read_dir(output_directory).is_ok_and(|mut list| list.next().is_none());
        if output_directory.exists() && !is_empty {
            return Err(CsvError::OutputExists(output_directory.into()));
        }
        let path = fs::canonicalize(output_directory);
        let path = path.or_else(|_| std::path::absolute(output_directory)).map_err(&to_error)?;
        let parent = path.parent().unwrap_or(&path);
        fs::create_dir_all(parent).map_err(&to_error)?;
        let staging =
            TempDir::with_prefix_in("selex-export-partial-", parent).map_err(&to_error)?;
        Ok(Self {
            portfolios: IntegerFile::create(staging.path(), &PORTFOLIOS)?,
            positions: IntegerFile::create(staging.path(), &POSITIONS)?,
            output_directory: path,
            staging,
            price_version: None,
        })
    }

    /// Appends one object's rows. The empty object that a failed `open_portfolio` leaves has none.
    pub fn write_object(&mut self, id: ObjectId, object: &Object) -> Result<(), CsvError> {
        let to_error = |cause: MarginError| CsvError::InvalidObject { object: id, cause };
        match id {
            MARKET_OBJECT => self.write_market(&MarketData::decode(object).map_err(to_error)?),
            _ if object.is_empty() => Ok(()),
            _ => self.write_portfolio(id.0, &Portfolio::decode(object).map_err(to_error)?),
        }
    }

    fn write_portfolio(&mut self, id: u64, portfolio: &Portfolio) -> Result<(), CsvError> {
        let summary = portfolio.summary;
        self.portfolios
            .add_cell(id)
            .add_cell(summary.owner.0)
            .add_cell(summary.collateral)
            .end_row()?;
        for lot in &portfolio.lots {
            let row = self
                .positions
                .add_cell(id)
                .add_cell(lot.instrument)
                .add_cell(lot.quantity)
                .add_cell(lot.price);
            row.add_optional_cell(lot.trade_id).end_row()?;
        }
        Ok(())
    }

    fn write_market(&mut self, market: &MarketData) -> Result<(), CsvError> {
        let mut prices = IntegerFile::create(self.staging.path(), &PRICES)?;
        for (id, instrument) in market.instruments.iter().enumerate() {
            prices
                .add_cell(id)
                .add_cell(instrument.price)
                .add_cell(instrument.risk_class)
                .end_row()?;
        }
        let mut scenarios = IntegerFile::create(self.staging.path(), &SCENARIOS)?;
        for (risk_class, shocks) in market.shocks.iter().enumerate() {
            shocks
                .iter()
                .fold(scenarios.add_cell(risk_class), |row, &shock| row.add_cell(shock))
                .end_row()?;
        }
        self.price_version = Some(market.price_version);
        prices.finish().and(scenarios.finish())
    }

    /// Adds the clients and the manifest of `snapshot`, whose objects have all been written, and
    /// makes the export durable at its path.
    pub fn finish(self, snapshot: &Snapshot) -> Result<(), CsvError> {
        let price_version = self.price_version.ok_or(CsvError::MissingMarketData)?;
        let (Position { height, sequence, .. }, root) = (snapshot.position(), snapshot.root());
        let manifest = ExportManifest {
            format_version: FORMAT_VERSION,
            height,
            sequence,
            root,
            price_version,
        };
        let clients: ClientTable = snapshot.decode_client_tables()?.into_iter().flatten().collect();
        self.portfolios.finish().and(self.positions.finish())?;
        let (staging, output) = (self.staging.path(), &self.output_directory);
        let publish_directory = || {
            write_clients(&staging.join(CLIENTS.file_name), &clients)?;
            let manifest = toml::to_string(&manifest).map_err(std::io::Error::other)?;
            fs::write(staging.join(MANIFEST_FILE_NAME), manifest)?;
            fs::read_dir(staging)?.try_for_each(|entry| File::open(entry?.path())?.sync_all())?;
            File::open(staging)?.sync_all()?;
            fs::rename(staging, output)?;
            output.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
        };
        publish_directory().map_err(CsvError::for_io(output))
    }
}

fn write_clients(path: &Path, clients: &ClientTable) -> std::io::Result<()> {
    let mut writer = csv::Writer::from_path(path)?;
    writer.write_record(CLIENTS.columns)?;
    for (id, record) in clients {
        let profile = &record.profile;
        writer.serialize((
            id,
            escape_text(&profile.name),
            profile.roles,
            profile.weight,
            profile.object_quota,
            record.created_object_count,
            profile.is_administrator,
            record.is_revoked,
        ))?;
    }
    writer.flush()
}

fn escape_text(text: &str) -> String {
    let prefix = (!text.starts_with(char::is_alphabetic)).then_some(TEXT_PREFIX);
    prefix.into_iter().chain(text.chars()).collect()
}

/// A file of integers, which need no quoting. It has nearly all of an export's bytes.
struct IntegerFile {
    path: PathBuf,
    file: BufWriter<File>,
    /// The cells of the current row, each followed by a comma.
    row: Vec<u8>,
}

impl IntegerFile {
    fn create<const COLUMN_COUNT: usize>(
        directory: &Path,
        schema: &Schema<COLUMN_COUNT>,
    ) -> Result<Self, CsvError> {
        let path = directory.join(schema.file_name);
        let file = File::create(&path).map_err(CsvError::for_io(&path))?;
        let row = format!("{},", schema.columns.join(",")).into_bytes();
        let mut file = Self { path, file: BufWriter::with_capacity(BUFFER_BYTES, file), row };
        file.end_row().map(|()| file)
    }

    fn add_cell(&mut self, value: impl itoa::Integer) -> &mut Self {
        self.add_optional_cell(Some(value))
    }

    fn add_optional_cell(&mut self, value: Option<impl itoa::Integer>) -> &mut Self {
        if let Some(value) = value {
            self.row.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
        }
        self.row.push(b',');
        self
    }

    fn end_row(&mut self) -> Result<(), CsvError> {
        self.row.pop();
        self.row.push(b'\n');
        let result = self.file.write_all(&self.row);
        self.row.clear();
        result.map_err(CsvError::for_io(&self.path))
    }

    fn finish(mut self) -> Result<(), CsvError> {
        self.file.flush().map_err(CsvError::for_io(&self.path))
    }
}
