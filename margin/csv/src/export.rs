//! Writes a checkpoint's state as CSV files, a batch of objects at a time.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use selex_margin::{MARKET_OBJECT, MarginError, MarketData, Portfolio};
use selex_types::{ClientTable, Object, ObjectEntry, ObjectId, Position, Snapshot};

use crate::CsvError;
use crate::schema::{
    CLIENTS, ExportManifest, FORMAT_VERSION, MANIFEST_FILE_NAME, PORTFOLIOS, POSITIONS, PRICES,
    SCENARIOS, Schema, TEXT_PREFIX,
};

const BUFFER_BYTES: usize = 256 << 10;
/// More threads than these outrun the disk, and each keeps memory of its own.
const FORMATTING_THREAD_COUNT: usize = 4;

pub struct Exporter {
    directory: PathBuf,
    threads: ThreadPool,
    portfolios: IntegerFile,
    positions: IntegerFile,
    price_version: Option<u64>,
}

impl Exporter {
    /// Writes into `directory`, which the caller makes durable and publishes after [`Self::finish`].
    pub fn create(directory: &Path) -> Result<Self, CsvError> {
        Ok(Self {
            directory: directory.into(),
            threads: ThreadPoolBuilder::new().num_threads(FORMATTING_THREAD_COUNT).build()?,
            portfolios: IntegerFile::create(directory, &PORTFOLIOS)?,
            positions: IntegerFile::create(directory, &POSITIONS)?,
            price_version: None,
        })
    }

    /// Formats `objects` in parallel, and appends their rows in order. The empty object that a failed
    /// `open_portfolio` leaves has no rows.
    pub fn write_objects(&mut self, objects: &[(ObjectEntry, Object)]) -> Result<(), CsvError> {
        if let Some((_, object)) = objects.iter().find(|(entry, _)| entry.object == MARKET_OBJECT) {
            self.write_market(&MarketData::decode(object).map_err(reject_object(MARKET_OBJECT))?)?;
        }
        let formatted = objects
            .par_iter()
            .filter(|(entry, object)| entry.object != MARKET_OBJECT && !object.is_empty())
            .map(|(entry, object)| format_portfolio(entry.object, object));
        for (summary, positions) in
            self.threads.install(|| formatted.collect::<Result<Vec<_>, _>>())?
        {
            self.portfolios.write_rows(&summary)?;
            self.positions.write_rows(&positions)?;
        }
        Ok(())
    }

    fn write_market(&mut self, market: &MarketData) -> Result<(), CsvError> {
        let (mut prices, mut scenarios) = (Rows::default(), Rows::default());
        for (id, instrument) in market.instruments.iter().enumerate() {
            prices
                .add_cell(id)
                .add_cell(instrument.price)
                .add_cell(instrument.risk_class)
                .end_row();
        }
        for (risk_class, shocks) in market.shocks.iter().enumerate() {
            let row = scenarios.add_cell(risk_class);
            shocks.iter().fold(row, |row, &shock| row.add_cell(shock)).end_row();
        }
        self.price_version = Some(market.price_version);
        IntegerFile::create(&self.directory, &PRICES)?.write_rows(&prices)?.flush()?;
        IntegerFile::create(&self.directory, &SCENARIOS)?.write_rows(&scenarios)?.flush()
    }

    /// Adds the clients and the manifest of `snapshot`, whose objects have all been written.
    pub fn finish(mut self, snapshot: &Snapshot) -> Result<(), CsvError> {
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
        let path = self.directory.join(CLIENTS.file_name);
        write_clients(&path, &clients).map_err(CsvError::for_io(&path))?;
        let path = self.directory.join(MANIFEST_FILE_NAME);
        let text = toml::to_string(&manifest).map_err(|error| CsvError::for_file(&path, error))?;
        fs::write(&path, text).map_err(CsvError::for_io(&path))?;
        self.portfolios.flush().and(self.positions.flush())
    }
}

fn reject_object(object: ObjectId) -> impl Fn(MarginError) -> CsvError {
    move |cause| CsvError::InvalidObject { object, cause }
}

/// Returns a portfolio's row of the portfolios, and its rows of the positions.
fn format_portfolio(id: ObjectId, object: &Object) -> Result<(Rows, Rows), CsvError> {
    let Portfolio { summary, lots } = Portfolio::decode(object).map_err(reject_object(id))?;
    let (mut summary_row, mut positions) =
        (Rows::default(), Rows(Vec::with_capacity(object.len())));
    summary_row.add_cell(id.0).add_cell(summary.owner.0).add_cell(summary.collateral).end_row();
    for lot in lots {
        let row = positions.add_cell(id.0).add_cell(lot.instrument).add_cell(lot.quantity);
        row.add_cell(lot.price).add_optional_cell(lot.trade_id).end_row();
    }
    Ok((summary_row, positions))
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

/// Formatted rows of integers, which need no quoting. They are nearly all of an export's bytes.
#[derive(Default)]
struct Rows(Vec<u8>);

impl Rows {
    fn add_cell(&mut self, value: impl itoa::Integer) -> &mut Self {
        self.add_optional_cell(Some(value))
    }

    fn add_optional_cell(&mut self, value: Option<impl itoa::Integer>) -> &mut Self {
        if let Some(value) = value {
            self.0.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
        }
        self.0.push(b',');
        self
    }

    /// Replaces the comma after the last cell.
    fn end_row(&mut self) {
        self.0.pop();
        self.0.push(b'\n');
    }
}

struct IntegerFile {
    path: PathBuf,
    file: BufWriter<File>,
}

impl IntegerFile {
    fn create<const COLUMN_COUNT: usize>(
        directory: &Path,
        schema: &Schema<COLUMN_COUNT>,
    ) -> Result<Self, CsvError> {
        let path = directory.join(schema.file_name);
        let file = File::create(&path).map_err(CsvError::for_io(&path))?;
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, file);
        writeln!(file, "{}", schema.columns.join(",")).map_err(CsvError::for_io(&path))?;
        Ok(Self { path, file })
    }

    fn write_rows(&mut self, rows: &Rows) -> Result<&mut Self, CsvError> {
        self.file.write_all(&rows.0).map_err(CsvError::for_io(&self.path))?;
        Ok(self)
    }

    fn flush(&mut self) -> Result<(), CsvError> {
        self.file.flush().map_err(CsvError::for_io(&self.path))
    }
}
