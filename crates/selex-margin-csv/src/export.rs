//! Writes a checkpoint's state as CSV files, one object at a time.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use selex_margin::{MARKET_OBJECT, MarginError, MarketData, Portfolio};
use selex_types::{ClientTable, Object, ObjectId, Position, Snapshot};

use crate::CsvError;
use crate::schema::{
    CLIENTS, ExportManifest, FORMAT_VERSION, MANIFEST_FILE_NAME, PORTFOLIOS, POSITIONS, PRICES,
    SCENARIOS, Schema, TEXT_PREFIX,
};

const BUFFER_BYTES: usize = 1 << 20;

pub struct Exporter {
    directory: PathBuf,
    portfolios: IntegerFile,
    positions: IntegerFile,
    price_version: Option<u64>,
}

impl Exporter {
    /// Writes into `directory`, which the caller makes durable and publishes after [`Self::finish`].
    pub fn create(directory: &Path) -> Result<Self, CsvError> {
        Ok(Self {
            directory: directory.into(),
            portfolios: IntegerFile::create(directory, &PORTFOLIOS)?,
            positions: IntegerFile::create(directory, &POSITIONS)?,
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
        let mut prices = IntegerFile::create(&self.directory, &PRICES)?;
        for (id, instrument) in market.instruments.iter().enumerate() {
            prices
                .add_cell(id)
                .add_cell(instrument.price)
                .add_cell(instrument.risk_class)
                .end_row()?;
        }
        let mut scenarios = IntegerFile::create(&self.directory, &SCENARIOS)?;
        for (risk_class, shocks) in market.shocks.iter().enumerate() {
            shocks
                .iter()
                .fold(scenarios.add_cell(risk_class), |row, &shock| row.add_cell(shock))
                .end_row()?;
        }
        self.price_version = Some(market.price_version);
        prices.finish().and(scenarios.finish())
    }

    /// Adds the clients and the manifest of `snapshot`, whose objects have all been written.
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
        let path = self.directory.join(CLIENTS.file_name);
        write_clients(&path, &clients).map_err(CsvError::for_io(&path))?;
        let path = self.directory.join(MANIFEST_FILE_NAME);
        let text = toml::to_string(&manifest).map_err(|error| CsvError::for_file(&path, error))?;
        fs::write(&path, text).map_err(CsvError::for_io(&path))?;
        self.portfolios.finish().and(self.positions.finish())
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
