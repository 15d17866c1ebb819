//! Reads a contract's expiry date.

use jiff::civil::Date;
use jiff::fmt::strtime;
use selex_margin::ExpiryDate;

use crate::table::Cell;

/// The formats of a date or a contract month, with `-` for any separator.
#[rustfmt::skip]
const FORMATS: [&str; 20] = [
    "%Y-%m-%d", "%Y%m%d", "%Y-%m", "%Y%m", "%m-%Y",
    "%d-%m-%Y", "%m-%d-%Y", "%d-%m-%y", "%m-%d-%y",
    "%d-%b-%Y", "%d-%B-%Y", "%b-%d-%Y", "%B-%d-%Y", "%d-%b-%y", "%d%b%Y", "%d%b%y",
    "%b-%Y", "%B-%Y", "%b-%y", "%b%y",
];
/// `%Y` also matches fewer than four digits, which are not a year.
const MIN_YEAR: i16 = 1000;

/// Refuses a date before `earliest`, and a value such as `01/02/2027`, which has several readings.
pub(super) fn parse_expiry(cell: Cell, earliest: Date) -> Option<ExpiryDate> {
    let dates = list_readings(&cell.parse_text()?);
    match dates[..] {
        [] => cell.reject("expected a date, such as 2027-03-19"),
        _ if dates.iter().all(|&date| date < earliest) => cell.reject(
            "the contract has expired; remove the row, or to import a past book, start the \
             column's name with #",
        ),
        [first, ..] if dates.iter().all(|&date| date == first) => {
            cell.check_result(first.to_string().parse())
        }
        _ => cell.reject("the order of year, month and day is ambiguous; write it as YYYY-MM-DD"),
    }
}

/// A month stands for its last day, and a time of day is ignored.
fn list_readings(text: &str) -> Vec<Date> {
    let before_time = text.split_once(':').and_then(|(start, _)| start.rsplit_once([' ', 'T']));
    let date = before_time.map_or(text, |(date, _)| date);
    let words = date.split([' ', '-', '/', '.', ',']);
    let text = words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join("-");
    // `%Y%m` would read a spreadsheet's day number, such as 46465, as May 4646.
    if text.parse::<u32>().is_ok() && ![6, 8].contains(&text.len()) {
        return Vec::new();
    }
    // Six digits that are no month of this century are a date in an unknown order, such as 241211.
    if text.parse::<u32>().is_ok() && text.len() == 6 && !text.starts_with("20") {
        return Vec::new();
    }
    let parse_date = |format: &&str| {
        let fields = strtime::parse(format, &text).ok()?;
        let year = fields.year().filter(|&year| year >= MIN_YEAR)?;
        let date = Date::new(year, fields.month()?, fields.day().unwrap_or(1)).ok()?;
        Some(if fields.day().is_some() { date } else { date.last_of_month() })
    };
    // `%Y%m%d` would also read the month 202712 as January 2.
    let formats = FORMATS.iter().filter(|&&format| format != "%Y%m%d" || text.len() == 8);
    // Only a date with hyphens commonly starts with two digits of its year.
    formats.chain(date.contains('-').then_some(&"%y-%m-%d")).filter_map(parse_date).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn date_has_the_readings_of_a_person() {
        let format_readings = |text| {
            let mut dates = list_readings(text);
            dates.dedup();
            dates.iter().map(Date::to_string).collect::<Vec<_>>().join(" ")
        };
        let same_dates = "2027-03-19|20270319|2027/3/19|19.03.2027|3/19/27|19-Mar-27|19MAR2027|\
                          March 19, 2027|2027-03-19T16:00:00Z|3/19/2027 4:00 PM";
        for text in same_dates.split('|') {
            assert_eq!(format_readings(text), "2027-03-19", "{text}");
        }
        for text in ["202712", "2027-12", "12/2027", "Dec 27", "DEC27", "December 2027"] {
            assert_eq!(format_readings(text), "2027-12-31", "{text}");
        }
        assert_eq!(format_readings("01/02/2027"), "2027-02-01 2027-01-02");
        for text in ["46465", "H7", "2027-02-30", "2027"] {
            assert_eq!(format_readings(text), "", "{text}");
        }
    }
}
